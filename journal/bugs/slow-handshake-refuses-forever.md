# One slow handshake made a phone's requests be refused for ever

State: fixed

A model tester started apps while a follower was paused for 18 s. 150 s later, all 151 requests were still refused as `Overloaded`.

**Cause.** A third of a handshake counts as the round trip, and the handshake included the wait in the listen backlog. Only an accepted request or another handshake measured again.

**Fix.** Each [`Echo`](../connection-liveness.md) is a sample too: one follows every handshake, and then at least one in 30 s of a match. It can wait behind other messages, so it only lowers the estimate.

**Cost.** Two messages per connection.

**Test.** `slow_links::echo_corrects_a_slow_handshake_and_never_raises_the_round_trip`.
