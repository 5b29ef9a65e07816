# A cluster.toml with CRLF line endings counts as having another authority

State: open

An independent model tester (restore) saved `cluster.toml` with CRLF line endings. `config apply` failed with "the file's [trust] table differs",
and a replica that restarted with the file exited.

**Cause.** `trust.ca_certificate` is a multi-line string, and is compared as text.

**Not tried.** Normalizing its line endings in `ClusterConfig::parse`. Clusters that began with such a file must still open their data.

**Workaround.** Convert the file to LF.

**Test.** `line_endings_do_not_change_the_trust_table` (xorcast-net) is expected to fail.
