# A phone on a very slow link downloaded from both origins at once

State: fixed

An independent model tester found it on real TCP without any fault, on links below about 0.45 Mbit/s. A clip of 610 kB cost 1.9 MB, and was 41 s late.

**Probable cause.** A retransmission silences such a connection for the origin's timeout of 0.45 s. The second origin then halves the rate, so that both keep timing out, and a cancellation recalls nothing that has been sent.

**Fix.** On a link that is measured below 1.2 Mbit/s, each response that follows its timeout doubles that timeout, up to 3.6 s, for two minutes. Such a phone leaves a crashed origin that much later.

**Test.** `slow_link_stops_failing_over_once_its_origin_has_answered_late` (xorcast-phone-core).
