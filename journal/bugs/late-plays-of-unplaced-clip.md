# Two plays of an unplaced clip are late behind a small origin

State: open

`xorcast workload stress --preset random-unplaced --seed 910013 --count 1` had two late plays, in 1 of 200 seeds of four `random` presets.
One cell has an origin of 15 Mbit/s, and no sharer holds the clip. A phone that does not share plays it from 24.5 s, and fetches the first two
segments for itself. A second phone plays it from 27.4 s. The relays then broadcast the later segments, at the origin's full rate from 35 to 45 s,
while the second phone gets its first segment only by its own final fetch, at 47.7 s. Segments are up to 8 s late. The bytes are right.

**Cause.** Unknown. It remains without the malicious phones, the lossy receivers, the radio's stall or the other republications.
The origin work of the second play's first two segments has the earliest deadline, so it seems not to be issued, or to count as covered.

**Failed attempt.** Leaving the grants for a play's later segments out of the phone's window, which they could have filled, changed nothing.

**Test.** None: the seed depends on the generator and on every decision of the planner, and nobody has reduced it to a stored workload.
