# An origin ran out of file descriptors, and accepted requests were late

State: fixed

It first showed at 40,000 phones. An independent model tester (request record) reproduced it with 180 phones and a limit of 100 files:
10 of 30 accepted requests were late or unfinished.

**Cause.** The origin allowed 200,000 fetch connections whatever its limit, and every relay kept its idle connection for 20 s. At the
limit it could neither accept the phone of an accepted request nor open a clip.

**Fix.** The origin uses the [table of connections](idle-sockets-block-accept.md). The pacer classifies each fetch connection by its
most urgent queued fetch. A new fetch connection displaces idle ones, and then fills and preemptible fetches, but never a rescue. A
quarter of the limit, at most 8,192 descriptors, stays free for clips.

**Cost.** Below a limit of 30,000, fewer clips stay open: a tenth of the limit instead of a quarter. Near the limit, relays repeat handshakes.

**Tests.** `file_limit::idle_fetch_connections_yield_to_an_accepted_request`, which timed out without the classification. In the tester's
script the longest wait is now 2.7 s, with at most 80 descriptors and no "Too many open files". It has not been run at 40,000 phones.
