# A model of a real crowd

**Problem.** The simulator's phones were always awake, on links without a rate and with one round trip. Real processes served 19% with most apps suspended, and 35% with 300 ms
more round trip, where the simulator served all. No tuning had ever met either.

## What is modelled

- **A link in the simulator** is a processor-sharing queue per phone, with one ordered flow for each connection to an origin. A message counts against the origin's window for its connection
  until its last byte has left the link. One FIFO queue for all connections would let a fill delay a fetch for longer than TCP does.
- **Only the origins' bytes have a rate.** `--scale` divides rates and not control messages, which alone would fill a scaled link of 0.5 Mbit/s.
- **A phone with its own round trip** also pays three round trips for a connection to an origin. The others do not, and a workload without rates has no flow control, so that every existing seed keeps its model.
  That leaves the controls about 0.12 s per first fetch in favor.
- **Real runs** relay TCP and UDP through proxies in the harness. `tc` needs privileges. Shaping inside the phone's process would be cheaper, but the product would hold the values that it must measure.
  The proxies limit the segment size to 1,448 bytes, so that loopback's 64 kB do not inflate the origin's send buffer.
  A listener for each phone and server made 1,000 phones need 27,000 open files. Each phone now dials a loopback address of its own at shared listeners, which needs 17,000.
- **Suspensions** are the generator's last stage, with their own random stream, so the controls have the same requests, phones and sharers.

## The baseline

The product logic of 0.4.0 on the new model: 4 cells of `crowd` with `--first-half-s 90 --low-rendition-ratio 0.125`, seed 1, 1,500 requests.

| Apps | Links | Served | Played | Late or unfinished | Moves of the cap lease |
| --- | --- | --- | --- | --- | --- |
| Running | Unlimited | 75.7% | 100% | 0 | 0 |
| Running | Unequal round trips | 51.3% | 99.7% | 0 | 20 |
| Running | Unequal rates | 66.5% | 94.3% | 10 | 320 |
| Running | Both | 46.0% | 97.8% | 8 | 487 |
| Running | 5% at 0.5 Mbit/s and 1 s | 70.7% | 99.3% | 3 | 98 |
| Opted out | Unlimited | 71.2% | 99.1% | 0 | 0 |
| Opted out | Both | 15.2% | 53.6% | 22 | 555 |
| Suspended | Unlimited | 16.8% | 56.2% | 0 | 0 |
| Suspended | Both (`crowd`) | 7.4% | 13.8% | 8 | 326 |

The rows with links are chaotic: before the model had handshakes and the client's keepalives, they served 43.7, 61.1, 33.6, 70.0, 18.0 and 10.5%.

## The checker

A late request counts for `slow_link_count` if its cell lost radio rate, frames or all sharers before the deadline, and the link could not carry the remainder from one tolerated stall and one round trip later.
The records have no time for each byte, so the remainder is the smaller of two upper bounds: the unreadable part at the loss, and the origin's bytes if the radio did not return.
The rule allows no time for detection or decoding, so it leaves a late request inside the envelope if its link was only just sufficient. It also counts one that was accepted during the outage.

The new rule `link_over_cap` found an error at once: pieces that a phone had relayed before its own request counted as that request's origin bytes. They are now cache bytes.

The stress preset `random-links` found further bugs ([links.md](links.md#stress-sweeps)). [Their file](bugs/slow-links-with-cell-fault.md) has the present form of the rule above.
