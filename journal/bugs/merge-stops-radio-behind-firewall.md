# A merge during a match stops a radio that only phones can reach

State: fixed

An independent model tester (restore) found this regression of [the fix for a moved radio](live-merge-stops-moved-radio.md). The radio ran at the backup's address, and its port admitted only phones.
The origins returned with a lost move, the radio exited, and 10 to 12 accepted requests were late or unfinished.

**Cause.** The replica reached neither address, so no cell seemed to lose a running radio.

**Fix.** The merge takes the remembered radios only if all of them accept a connection, or if a radio polls the revocations from a host that only that list names.

**Rejected.** Counting only a refused connection as down, because a firewall can refuse too, and a lost host is silent.

**Cost.** Up to 3 s more per merge with an unreachable radio.

**Limit.** A radio behind a firewall is not recognized at its moved address if only its port has changed, or if its source address is translated.

**Test.** `operations::config_merges::merge_during_a_match_moves_no_radio_to_an_address_without_one` failed without the fix.
