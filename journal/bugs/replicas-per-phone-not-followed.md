# Running phones ignored a changed `replicas_per_phone`

State: fixed

An independent model tester (operator) raised it from 2 to 5, and stopped the phone's two replicas. The majority served it nothing.

`run_replica_link` decided whether it needs its connection only when the phone's cell changed. It now also does when the configuration changes. It costs nothing.

The test is `operations::repeated_commands::running_phone_follows_each_change_of_replicas_per_phone`.
