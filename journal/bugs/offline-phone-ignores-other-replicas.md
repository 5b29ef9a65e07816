# With `replicas_per_phone`, a phone that missed the moves of its replicas never connected

State: fixed

An independent model tester (operator) moved two of five replicas while the phones were off. The phones of the cell of those two were refused from then on.

**Cause.** A phone dialed only its cell's replicas, although the others had the new configuration at their known addresses.

**Fix.** While a phone has no connection, it asks each other replica for the configuration every 5 to 20 s. That costs one handshake each time.

**Test.** `operations::repeated_commands::offline_phone_learns_of_its_replicas_moves_from_another_replica` failed without the fix. The tester's script passes.
