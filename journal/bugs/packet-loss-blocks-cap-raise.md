# Packet loss on the phones' network blocks a higher cap

State: fixed

An independent model tester (restore) found this regression of [the probe of the origins](move-trusts-untried-origin.md). With 32 phones and 15% loss in each direction, `config set origin_mbit_s=12` timed out in `live`.

**Cause.** One slow handshake among 64 failed the probe, and the next probe forgot every success.

**Fix.** [Only a move probes](one-phone-blocks-replica-move.md). There, a phone that reaches no other origin tries up to three times.
With that loss, both the higher cap and the move of an origin succeeded (one run each on real processes).

**Cost.** A probe that fails takes about 7 s instead of 3 s.

**Test.** `operations::moves::phone_without_the_standby_origin_does_not_block_a_higher_cap` failed without the fix. No automated test covers a successful retry.
