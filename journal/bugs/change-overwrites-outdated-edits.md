# A change of the configuration overwrote the edits of an outdated file

State: fixed

This was a lead of an independent model tester, which a model developer reproduced with `config set`.

**Cause.** Only a file with the cluster's revision is checked for edits. In an earlier one, they look like the cluster's changes.

**Fix.** The command first copies such a file to `cluster.toml.revision-N`, and says so.

**Rejected.** Refusing every outdated file would fail the repetition of an interrupted command.

**Cost.** One file.

**Test.** `change_keeps_the_edits_of_a_file_with_an_earlier_revision` (system).
