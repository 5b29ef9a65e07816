# `publish` of a directory reverted a replacement that was made during its upload

State: fixed

This was a lead of an independent model tester, which a model developer reproduced.

**Symptom.** One editor published a directory in which only `b` had changed. Meanwhile another replaced `a`. Both commands succeeded, and `a` had its old file again.

**Cause.** After the version conflict, the command checked its files again, and then took its old `a` for a new version.

**Fix.** If a file was the current version at one check, and another has replaced it by the next, the command fails, names the clip, and changes nothing. A file that was meant as a new version still follows another editor's.

**Rejected.** Omitting that clip and committing the others would drop its title, poster and weight, although a command commits all or nothing.

**Cost.** The editor repeats the command, with or without that file.

**Test.** `unchanged_file_does_not_revert_a_replacement_during_the_upload` (coordinator) failed without the fix.
