# A read waited for ever after a refused jump

State: fixed

A model tester had a jump refused, returned to a position from which the play had all bytes, and read earlier bytes before `retry_after` had passed.
The read got neither bytes nor an error within 60 s, on an idle cluster (3 of 3 runs).

**Cause.** The covered position changed the booking from `Refused` to `Released`, so the read did not fail. The retry delay still applied, so it started no admission, and no timer repeated it.

**Fix.** The play keeps the read's position, and has a timer that books it when the delay ends.
Failing the read was the other option. But the app has been told that the refusal is over, and a failed read is a fatal media error in Chromium.

**Tests.** `read_of_a_released_play_within_the_retry_delay_books_when_that_ends` in xorcast-phone-core. The seeded
`every_request_booking_and_read_ends_and_the_planner_keeps_no_booking` covers the kind: 2,000 sequences of requests, plays, pauses, jumps, reads, refusals, takedowns, takeovers, partitions and restarts.
After each, every wait must end on a healthy cluster without another call of the app, also without spare capacity at the origins. Its first seed showed this bug.

**Cost.** None. A paused player's read still waits for `resume`.
