# Suspended apps and late answers

## Problem

Most apps are suspended until their fan taps. With 85% of them suspended, 0.4.0 served 19% of a real cell's requests, and with 300 ms
more round trip 35%, both beside an idle replica. In the simulator, completions per 10 s fell from 157 to 0 as more apps resumed.

The planner asked every consenting phone for a lease every 3 s, for as long as it was silent. A resumed app answered that whole backlog.
The load control took the median age of the echoes for the replica's own queue, and a few resumed apps outvoted all running ones.

## Options

Four simulated reference cells, 15% of the apps always running, the others resumed 0.5 s before their request for 30 s. One seed. The
control opts the same phones out instead, which leaves the same sharers. Each row adds to the one above it.

| Change | Served | Startup p99 |
| --- | --- | --- |
| 0.4.0 | 49.6% | 0.55 s |
| Echoes and pauses shed no load | 81.7% | 0.59 s |
| A lease request is repeated once, on the connection | 82.0% | 0.75 s |
| A sender whose answer is overdue by 100 ms gets no order | 82.6% | 0.50 s |
| Orders carry up to 200 early lease requests per second (**chosen**) | 82.9% | 0.45 s |
| Every order carries one | 83.1% | 0.45 s |
| Control, with 0.4.0 and with the chosen row | 83.1% | 0.56 s |

On real processes, one run each, the two cases above now serve 100% (186 of 186, and 294 of 294), and shed nothing.

With the later work on links and the cap, `crowd` with unlimited links serves 70.7% in 40 simulated cells, and 71.1% if the same phones opt out. One real cell of 1,000 phones at scale 200 on four cores,
one run each, serves 65.1% and 65.9% with no late request; 0.4.0 serves 65.3% of the second workload. The first pair of those runs had late requests, and found [a bug](bugs/fast-link-never-measured.md).

**Only the replica's queue sheds.** Late rounds and waiting inputs are measured inside the process, so no phone can cause them. Filtering the
echoes, for example by their age or by each phone's usual round trip, was not built: a congested access network delays all of them, and
refusing requests does not relieve it. The cost is that a replica whose own network interface is saturated no longer sheds. That case needs
a measurement at the socket, and has not been reproduced. The [pause of orders](overloaded-replica.md#the-pause) stays, because it protects
opt-outs.

**One repetition is enough.** The connection delivers it whenever the app runs again, or it closes, and a new one starts with an `Announce`.
The stale answer shows that the phone runs, and it is asked again at the next tick. The same holds for `Probe`.

**Senders are suspended without notice**, and their leases run for up to 5 s more. The sampled orders find only 60 phones a second. The budget of
200 checks a second is about what renewals already cost in a reference cell of 700 sharers, so that cell pays little. A cell of 130 running
sharers checks each one every 0.65 s. [Larger cells now check less](lease-messages.md). Asking with every order gains 0.2 points, which is within one seed's noise, for one more packet per order.

## Wrong guesses

- That the backlog was the main fault. Without the shedding, removing it gains 0.3 points; it mostly saves packets.
- Two of the four first tests also passed on the old code. In a cell of 20 phones, every order is sampled, so the samples hid the missing checks.
- That slow phones' reports of an unresponsive planner needed a proof, by a probe that the standby answers and the planner does not. They did
  cause 10 takeovers in four cells, but the phone's measured round trip removes the cause without a message.

## Still open

Announcements reach a suspended phone until its replicas [disconnect it](suspended-connections.md).
