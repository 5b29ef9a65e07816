# No leader was elected after the replacement of the replica with the longest log

State: fixed

An independent model tester (storage) rebooted all replicas, and lost the former leader just after it had reported an uncommitted
entry. The others kept that entry as their log floor, and refused every vote, also after the documented replacement.

The floor was computed once. A replica now polls again until it has reached it, and takes the floor of each later poll that all
replicas answer. Such a poll is as valid as the first. It costs five small requests a second to each replica during that time.

`operations::histories::replacement_of_the_replica_with_the_longest_log_ends_the_wait_for_that_log` timed out on 0.3.0.
