# Phones that resume reading together get their buffered data above the cap

State: open

Suspected by a model's reading of the origin's queue, and confirmed by a test. Six connections that had not read for 8 s got 6 MB at once under a cap
of 1 MB/s. No phone's request is harmed, and the average stays under the cap.

**Cause.** Data is charged when it is queued for a connection. Up to 1 MiB then waits in the origin, and more in the socket's send buffer, until the
phone reads again.

No fix has been tried. The kernel decides when buffered bytes leave, so only shaping below the sockets would bound them exactly. Charging waiting bytes
again would take booked capacity from every phone on a slow link, and smaller buffers would limit a distant phone's rate.

**Test.** `known_bugs::stalled_readers_stay_under_the_cap_when_they_resume` in crates/xorcast-origin is expected to fail.
