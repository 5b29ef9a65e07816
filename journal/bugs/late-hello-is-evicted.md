# A server at its file limit closed a client whose hello was 100 ms late

State: fixed

Two tests of `file_limit` failed now and then on a machine that lost CPU time, each with a closed handshake.

**Cause.** A silent socket was safe from eviction for only 100 ms, unless idle connections outnumbered the silent ones. The period had to be short, because each socket
of a flood got it anew when it was accepted. A client that was descheduled between its `connect` and its hello, or that lost the hello once, exceeded it.

**Fix.** Every silent socket gets 2 s, counted from its establishment, which `TCP_INFO` gives. The sockets of a flood age together in the listen backlog, so all of them
cost one period. The comparison with the idle connections is gone.

**Cost.** One system call per accepted connection. Under a flood, a new client waits up to 2 s in the backlog.

**Test.** `file_limit::backlog_of_silent_sockets_evicts_no_client_within_its_first_second`.
