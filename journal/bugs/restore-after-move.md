# After a move, a restore revived revoked tokens, or formed no cluster

State: fixed

An independent model tester (operator) found both. A replica keeps later revisions of the configuration only in its data directory,
which a restore removes. So the replicas looked for moved origins at their first addresses and ignored the failure, and they refused a
replica that had moved.

- Origins now state their own address when they poll a replica. A restored cluster reads each origin's configuration, revocations and
  catalog from there, over TLS, and commits them. That also happens for an origin that starts after the confirmation.
- A write with the recovery token, including the confirmation, waits for every origin that is alive. `status` names the others.
- A replica adopts the later configuration in another replica's greeting, instead of only refusing the unknown address.

Each origin sends every replica five more requests a second. With an origin down, the confirmation waits about 3 s.

In `operations::restores`, `restore_gets_the_revocations_and_the_configuration_from_origins_that_have_moved` failed on 0.3.0, and
`restore_on_a_replica_that_has_moved_forms_a_cluster_without_the_origins` waits for a message that 0.3.0 lacks.
