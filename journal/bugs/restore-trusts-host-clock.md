# A restore on a host with a fast clock could not be confirmed, and the next needed no confirmation

State: fixed

An independent model tester (operator) ran `xorcast restore` with a clock that was 2 hours ahead. Every recovery token was refused for that
long, and a later restore served at once.

**Cause.** The command's own time decided which recovery tokens were new enough, and whether a restore had already been recorded.

**Fix.** That time now only identifies the restore, and counts at most as the time of the commit. A replica commits it after the check of
its clock, and leaves it to the others if that is wrong. A recovery token that is too old, also by a slow clock of its issuer, is refused
with that cause.

**Test.** `operations::restores::restore_on_a_host_with_a_fast_clock_can_be_confirmed_and_the_next_one_must_be` failed without the fix.
The tester's script passes with and without its trigger.
