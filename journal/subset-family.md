# Which subsets of roles store the pieces

## Problem

An XOR needs each piece on the sender and on all other receivers. The complete family of subsets guarantees that, but needs
millions of pieces per clip for three terms. We have about 2,240. The list must also be a cheap pure function, because records
hold only prefix lengths and a planner expands 1,000 of them for each newly requested clip.

## Choice

Balanced pseudo-random subsets: concatenate keyed permutations of the pieces, and give the slots to the roles in round-robin
order. Every piece then has equally many holders for any prefix length. Roles that round a fractional count up take the next
slots, so rounding keeps the balance.

## Families tried

Real planner on the piece-level cell of its tests; 300 coded clips. One request is 0.1 point, and differences under 0.4 are noise.

Independent draws of Reed-Solomon pieces served 83.6% against 84.1% for balanced subsets (2 seeds). Balance matters little.
Together with the erasure code it is worth about 4 points: see `random` in allocation.md.

A count shows that the sender limits three-term XORs: with a stored fraction of 1/60, one of 700 sharers holds three given
pieces with probability 0.003. So I tried a group divisible design: roles form clusters, and a piece that is in a cluster is
on several of its members. Then a receiver's cluster peers are likely senders. I expected up to half a point. 3 seeds:

| Cluster size, holders per cluster | Served | Plain; two-term transmissions |
| --- | --- | --- |
| none (balanced) | 85.7% | 18%; 53% |
| 8, 2 | 85.9% | 18%; 54% |
| 8, 3 | 86.0% | 18%; 54% |
| 16, 3 | 85.7% | 18%; 54% |
| 16, 4 | 85.4% | 18%; 54% |
| 16, 6 | 85.1% | 18%; 57% |
| 40, 4 or 40, 6 | 85.5% | 18%; 54% |
| 40, 10 | 83.1% | 21%; 56% |
| 100, 8 | 85.2% | 19%; 54% |
| 40, 10 for the top 100 clips only | 85.5% | 18%; 56% |

The share of larger XORs did not rise. The likely reason is that the new opportunities all use the few percent of a clip that
lie in the requester's own cluster, while pairs from different clusters lose senders. The code was dropped, since no setting won.

Placement delivery arrays and linear designs were rejected on paper, not measured. They assume a sender that holds everything,
and a structure in which holding two terms implies the third helps the sender but gives each receiver its own term too.

More pieces do help: 85.1%, 85.7% and 86.5% with k = 1,116, 2,233 and 4,466 at equal header overhead.

## Speed of the list

A scalar four-round Feistel network on 64-bit multiplications took 23 ns per piece (lists of 40). Rounds of 16-bit operations on
16 lanes take 12 ns, on the same busy machine, and pass the same independence test. A clip with 40 pieces per phone costs a
planner 0.5 ms, against about 2,000 transmissions for its request, so I stopped there.
