# Idle sockets without a token locked out operators and phones

State: fixed

An independent model tester (API) opened 1,600 silent connections to each API port and 4,200 to each phone port. A takedown then took
30 s, and a new phone connected after 20 s.

**Cause.** A listener stopped accepting at a fixed number of handshakes in progress, and a silent socket held its slot for the whole 10 s
timeout. The other listeners had no limit, and stopped at the file limit. HTTP connections without a token filled their quarter of it.

**Fix.** Every server's listeners accept through one table per process (`xorcast-net/src/accept`). A handshake holds a slot only for its
computation. When descriptors or the 8,192 to 10,240 slots for connections without a token run out, the oldest connection of the least
useful class is evicted: silent, without a token, idle, then preemptible. The lowest free descriptor shows whether the reserve is intact,
so nothing has to count the process's other files. No limit applies per address.

A first design gave a socket the handshake's 2 s of grace at its first byte, so one byte per socket would have restored the lockout at a
small file limit. That grace now starts when the server has answered a whole hello.

A second design evicted a silent socket after 100 ms, before any idle connection. On a busy machine that closed an honest phone's connection
before its hello had left. A silent socket now gets 2 s while idle connections outnumber the silent ones.

**Cost.** A lock and a `dup` for each accepted connection. The coordinator keeps 192 descriptors from phones. A client that completes
hellos and then stalls can still take 4,000 slots a second, which is about what one core can answer.

**Tests.** `eviction` in xorcast-net, and `file_limit::sockets_without_a_token_lock_out_nobody` on real processes, which failed while even one
listener of the replica still had the old loop. The tester's script now takes 0.0 s and 1.1 s.
