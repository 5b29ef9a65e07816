# Replicas whose files were at revision 0 began an empty cluster beside running origins

State: fixed

An independent model tester (operator) restarted all replicas without their directories. Phones deleted their pieces, and the returning directories were set aside.

**Cause.** [The earlier check](empty-cluster-displaces-state.md) used only the revision in each replica's file. `config set` does not rewrite those, and a cluster can stay at revision 0.

**Fix.** The replica that would create an empty history first reads the running origins. It exits with the cause if one remembers a clip.

**Cost.** A deliberate empty start needs the origins stopped. If none runs and every file is at revision 0, nothing tells the replicas from a new cluster.

**Test.** `operations::replaced_directories::empty_directories_begin_no_cluster_while_an_origin_remembers_a_catalog` failed without the fix.
