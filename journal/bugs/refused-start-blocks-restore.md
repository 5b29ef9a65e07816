# `restore` refused the directory of a replica that had advised it

State: fixed

It was a lead of an independent model tester.

**Cause.** A replica creates its database before it learns that no replica has state. It exited with the advice to run `xorcast restore`, which requires an empty directory.

**Fix.** That replica removes its empty database and its start marker before it exits. The error says to restore this replica; the others keep running.

**Test.** `operations::repeated_commands::backup_can_be_restored_into_the_directory_of_a_refused_empty_start`.
