# The radio's fallback turns a restart of the radio into a 10 s outage

State: fixed

An independent model tester (servers) found this regression of [an earlier fix](phones-keep-lost-radio-address.md) on real processes.

**Symptom.** A restore loses a radio's move, and the earlier host drops packets. After each restart of the moved radio, phones have no radio for 10.1 s instead of 0.3 s, even once the cluster has recovered the move. With `tolerated_cell_outages = 0` and slow links, up to 26 of 60 accepted requests were late.

**Cause.** `connect_with_fallback` tried the two addresses in turn, so an attempt on the unreachable one delayed the other by `HANDSHAKE_TIMEOUT`.

**Fix.** Each address has its own concurrent retry loop, and the first complete handshake wins. The fallback starts 250 ms later, so that phones prefer their own address if both answer.

**Cost.** A phone whose radio runs at the fallback needs 250 ms more for each connection. During an outage, phones also try the backup's address, until the next revision or app start.

**Tests.** `stalled_fallback_does_not_delay_the_connection_to_the_configured_server` and `stalled_configured_server_does_not_delay_the_connection_to_the_fallback` (radio) failed without the fix.
