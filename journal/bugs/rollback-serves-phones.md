# After a rollback of all replicas, the unconfirmed cluster gave phones the old catalog

State: fixed

An independent model tester (operator) found that running phones listed a taken-down clip again while `status` awaited a confirmation.

**Cause.** A replica checked for an unconfirmed restore once, before it accepted the first phone. The origins showed the loss a moment later.

**Fix.** A replica that enters a new history reads the running origins before it serves, and checks again before each phone's handshake.

**Limit.** Phones that connect while every origin that remembers the loss is down get the old catalog, and stay connected for their accepted requests.

**Tests.** In `operations::restores`, `phones_keep_their_catalog_while_a_rollback_of_all_replicas_is_unconfirmed` and the phone of
`later_writes_do_not_hide_a_loss_from_origins_that_return` failed without the fix. The tester's script passes with and without its trigger.
