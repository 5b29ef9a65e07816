# Fills that began in `placement` stay outside the cap after `phase live`

State: fixed

An independent model tester (core) found this with 77 filling phones, a cap of 3 Mbit/s, and two origins with links of 6 Mbit/s. After `phase live`, the origins sent four times the cap
for about 50 s, and three accepted requests took 37 to 49 s. If the fill started after `phase live`, they took at most 7.7 s.

**Cause.** `authorize_fill` read the phase once, and a free body never read it again. Admission counts on the whole cap from the commit of the phase.
Ending the body would not have sufficed, because much of a response waits in the HTTP library's and the socket's buffers.

**First fix.** At kickoff, the origin reset each connection whose latest response was a free fill. In the finder's script, the links then carried 1.1 times the cap with TCP/IP headers,
and the requests took at most 7.7 s (3 runs). But each phone lost up to 1 MiB, and an origin that reached no replica reset nothing, or a slow phone might never have finished a response between outages.

**Fix.** Each write to such a socket [needs the pacer's permit](../origin-pacer.md), which is under the cap as soon as the phase is not known to be `placement`. Nothing is reset.
What the kernel has already taken still leaves, as in [another bug](stalled-readers-exceed-cap.md); on Linux, `TCP_NOTSENT_LOWAT` bounds it. The finder's script was not run again.

**Tests.** In crates/xorcast-origin, `free_responses::fills_from_the_placement_end_or_stay_under_the_cap_in_a_match` and `..._without_the_replicas` were the expected failures.
`open_fill_completes_without_the_replicas` checks the opposite error.
