# Requests that are accepted during the fill in `placement` can be late

State: open

An independent model tester (core) found this with 77 filling phones, a cap of 3 Mbit/s, and two origins with links of 6 Mbit/s. Three accepted requests took 42 to 71 s.
Without the fill, or with the same fill in `live`, they took at most 7.8 s.

**Cause.** In `placement`, fills bypass the pacer. On a saturated link, a rescue gets one TCP connection's share, although admission has booked it against the whole cap.

**No fix was tried.** While a rescue waits, the lease holder would have to pace free fills at the lowest priority, which the pacer does only for grants.
Simply pausing them would let one phone that does not read stop an origin's fills. Their buffered bytes [would still leave](bug-free-fills-outlast-kickoff.md).

**Test.** `known_bugs::fills_in_the_placement_yield_to_rescues` in crates/xorcast-origin is expected to fail. It shows the missing priority, and has no slow link.
