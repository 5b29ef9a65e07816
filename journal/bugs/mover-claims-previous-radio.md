# A phone that has moved still reports its previous cell's radio

State: fixed

**Found by** a model tester, on real processes. A phone on 3 Mbit/s moves to a cell whose radio process is stopped, and requests 15 MB within 8 s. The previous cell's planner accepted the original for its bus, and it took 42 s.

**Cause.** After a redirect, the bus client reported nothing until the next server answered, or until the handshake's timeout of 10 s.

**Fix.** It reports the loss of its radio when that server has not answered within 0.5 s, and keeps the attempt running. A report at the redirect itself would send every mover to its ticket's planner and back, for the duration of a handshake; that variant was not measured.

**Test.** `moved_phone_reports_the_loss_of_its_radio_before_the_handshake_with_a_stopped_server_times_out` (xorcast-radio).

**Cost.** A handshake with a working radio that takes over 0.5 s now causes that detour. A request in the first 0.5 s after the move is still decided for the previous cell's bus.
