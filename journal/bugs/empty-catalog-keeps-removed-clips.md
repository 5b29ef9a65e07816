# Origins deleted nothing while the catalog was empty

State: fixed

Found by a model tester. After the takedown of all clips, both origins had the files after twice the retention time.

**Cause.** The collector took every empty catalog for that of a new cluster that awaits its restore.

**Fix.** Only a cluster that has never published a file counts as new. The replicas already answer each origin report with their next content ID.

**Cost.** None.

**Tests.** `empty_catalog_expires_files_unless_the_cluster_has_never_published_one` (collector.rs).
