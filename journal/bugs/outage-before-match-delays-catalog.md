# A phone that missed the start of the match stayed disconnected for up to a minute

State: fixed

An independent model tester (clients) cut an idle phone from the servers for 16 s, during which the match went live. The phone missed a later takedown for 35.6 s; with 0.3.0, for 10.5 s.

**Cause.** The [probes that reveal closed connections](idle-phones-stay-disconnected.md) ran only during a match, and the notice of its start was the lost message.

**Fix.** A phone that has a radio link probes in every phase. One without a radio link that misses the start [still waits for its keepalive](idle-phone-without-radio-misses-catalog.md), or its next request.
Probing always was rejected, because every phone would wake its modem every 10 s all night.

**Cost.** One `Status` every 10 s from each phone with a radio link, also outside a match.

**Test.** `idle_phone_with_a_radio_link_tests_its_connection_before_the_match` in xorcast-phone failed without the fix. The tester's script passes.
