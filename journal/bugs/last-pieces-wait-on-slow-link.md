# The last pieces of a request waited on a slow link

State: fixed

Simulations of `crowd` at scale 200 had 3 late requests in 45 cells and 9 in 100, by up to 63 s and without any fault. All were low renditions of clips that no sharer held, on links below 3.5 Mbit/s.
Two cells in which 30% of the phones have 0.7 Mbit/s reproduced it once.

**Causes.** They were found by reading, and fixed together.

- After an own grant had failed, all deadline work of the request became single pieces on its own link, also the work for relays.
- A remainder of a few pieces seemed to fit the link, which still carried the 8 pieces of its first grant. At scale 200, those take 23 s.
- A fraction of a piece always went to the own link, as did preemptible work for which no relay was free.

**Fix.** `count_reliable_pieces` is the one estimate of what to leave to a link that relays can replace. It subtracts one grant, and is 0 after a failure. An own grant on a link that turns out too slow covers no relayed work.

**Tests.** None: two venues of 200 phones did not reproduce it in 14 seeds. The two cells have no late request after the fix.
