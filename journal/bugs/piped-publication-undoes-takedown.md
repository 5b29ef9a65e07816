# A publication from a pipe or a URL undid a takedown during the command

State: fixed

A model tester found it on real processes. `clip publish - --id goal` read a slow pipe while another editor took the clip down. It exited with 0, and the clip was listed again.

**Cause.** The command copied its source before it first read the catalog.

**Fix.** It reads the takedowns before any source, and compares each check with them.

**Cost.** One more read for each `clip publish`.

**Test.** `publication_from_a_pipe_does_not_undo_a_takedown_during_the_command`.
