# Replicas that waited for an origin could not move one whose host was lost

State: fixed

An independent model tester (restore) emptied two replicas, and stopped both origins. `config move origin` and `backup` failed with "the replica has not caught up".

**Cause.** [The wait for an origin](replaced-directories-serve.md) blocked every command, and only an origin ended it.

**Fix.** A command with a recovery token from after the replica's start ends the wait, and counts as a restore. The cluster then serves only that token until the confirmation.
Any other token, which a lost write can have revoked, gets an error with the cause and this remedy.

**Cost.** Both commands need `xorcast token recover` in this state, so the tester's script, which uses an operator's token, still fails. Phones report their caches again.

**Test.** `operations::replaced_directories::recovery_token_moves_a_lost_origin_for_which_the_replicas_wait`.
