# Phones that could not reach the lease holder stored no new clip in a match

State: fixed

An independent model tester (core) cut origin 0 from the 5 phones of a cell that did not share. After 90 s, none had stored a new clip. 0.3.0 has the bug too.

## Cause

Pieces from the radio need the origin's signature, and phones without a radio download theirs. Both are capped fills, which only the lease holder serves. A phone's fill never moved the lease.

## Fix

A repeated fill counts as a return, as a repeated fetch does. Its key is the phone, the first clip and the first piece. If one origin is unreachable and another answers 503, the client repeats the fill there once, after 1 s.

Options that were rejected after reading the code:

- A change in the origin alone. Each attempt waits 10 s for the holder's handshake, and a return counts only within 10 s.
- The phone alone as the key. Each new client starts at origin 0, so unrelated fills would take the lease from origin 1.
- Signatures from the standby's 1% of the cap. They would delay the redirection of rescue fetches, and downloads would still fail.

## Cost

Fills can now cause handovers. They have the lowest priority, so they never take the lease from an origin that is sending a fetch.

## Test

`delivery::live_fill_of_a_phone_that_cannot_reach_the_holder_moves_the_lease` in `xorcast-origin`.
