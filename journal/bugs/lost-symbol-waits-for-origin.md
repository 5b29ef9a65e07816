# With no origin running, accepted requests hung for one lost symbol

State: fixed

An independent model tester (operator) found it, also in 0.3.0. With both origins stopped, 1.45 copies per cell and 15% opted out, 12 of 59
accepted requests were open after 45 s. Those sampled lacked 1 to 3 symbols.

**Cause.** A phone reports a piece as held if most of its symbols have arrived, so that other pieces replace the losses. An unlucky stripe
exhausts the sharers' pieces. Phones reported partial pieces as missing only if hashes were overdue or the cap was tiny.

**Fix.** They also do so from a fetch's failover timeout until an origin sends symbols again. A margin in admission would refuse requests that
peers can serve. On real processes, all 59 now complete.

**Cost.** Repeated pieces take airtime while no origin is reachable. In the test, a sole requester needs 3 to 6 s. Several requesters of one clip
need up to 17.8 s, because relays fetch for them, and their own first fetch fails late.

**Test.** `peers_replace_the_lost_symbols_of_a_sole_requester` and `peers_replace_the_lost_symbols_of_requesters_whose_shortfall_is_relayed` (xorcast-sim).
