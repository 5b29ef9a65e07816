# Undoing a restore hid tokens, revived an erased phone, and needed a file from every origin

State: fixed

A model tester found all three by undoing a restore with the `abandoned-*` files, as the runbook says.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A staff token from between the restores stayed valid and unlisted. No other write of that time was named, and its content IDs could be reused | A file of `--archive` replaced its origin, of which only the status was read | Every file and every running origin is a source, and each is compared |
| The phone, erased while it had no record, was back | The marker of an erasure derives from the record | The erasure also revokes a keyed hash of the phone's ID ([personal-data.md](../personal-data.md)) |
| With one file, the other origin's archive was restored | The highest generation won, and `--prefer-origin` counted a replaced generation as included | A discarded log, like a preferred origin, excludes the sources that lack its entries |

A file counts as a discarded log if it has that name, or if its running origin has replaced its generation. The directory of an origin that has missed a restore does not, or naming it would undo that restore.

**Test.** `operations::archives::one_discarded_log_undoes_a_restore_and_keeps_the_erasures_and_tokens_since` (system).

**Cost.** An undoing replays up to twice as many logs. An erasure commits one more entry, and adds a third ID to the revocations.
