# Phones that resume reading together get their buffered data above the cap

State: open

Suspected by a model's reading of the origin's queue, and confirmed by a test. Six connections that had not read for 8 s got 6 MB at once under a cap
of 1 MB/s. No phone's request is harmed, and the average stays under the cap.

**Cause.** Data is charged when it is queued for a connection. Up to 1 MiB then waits in the origin, and more in the socket's send buffer, until the
phone reads again.

**Attempts.** Smaller buffers reduce the excess, but it still grows with the number of readers. These are the MB that they read in the first second under that
cap, less what their own sockets held (one run each, on loopback):

| Window in the origin | `tcp_notsent_lowat` | 6 readers | 24 readers |
| --- | --- | --- | --- |
| 1 MiB | None | 5.2 | 7.8 |
| 1 MiB | 16 KiB | 5.2 | 7.8 |
| 50 kB | 16 KiB | 1.5 | 3.2 |
| One chunk | 16 KiB | 1.3 | 2.2 |

The first two rows are everything that had been charged. The last two were not kept: they leave the bug, and under a venue's cap an urgent connection would
fill such a window within a millisecond, and yield to less urgent ones.

The kernel decides when buffered bytes leave, so only shaping below the sockets would bound them exactly. Charging waiting bytes
again would take booked capacity from every phone on a slow link, and smaller buffers would limit a distant phone's rate.

**Test.** `known_bugs::stalled_readers_stay_under_the_cap_when_they_resume` in crates/xorcast-origin is expected to fail.
