# Phones that returned from a network outage took the origin from a healthy cell

State: fixed

An independent model tester (core) cut the phones of one cell off with accepted requests, in two groups, for 120 and 165 s. When they returned, 18, 12 and 0 of 37 requests
of the other cell were late in three runs, which took up to 23.4 s. 0.3.0 does the same.

**Cause.** An overdue request tries the origin continuously, while the backoff to the replicas grows to 20 s. For that long, the phones fetched with expired deadlines,
which the origin serves first, and no planner could reschedule them.

**Fix.** The first response on each connection to an origin ends the backoff to unreachable replicas. In three runs of the tester's script, no request is late.
The longest takes 16.8 s, as with phones that were suspended instead. So it does in three runs whose outage sends no ICMP errors.

**Limit.** Phones that reach an origin but still no replica fetch as before, because that is their fallback.

**Cost.** One more attempt at each unreachable replica per connection to an origin.

**Test.** `first_response_of_an_origin_ends_the_backoff` in xorcast-phone failed without the fix.
