# A cluster.toml with CRLF line endings counts as having another authority

State: fixed

An independent model tester (restore) saved `cluster.toml` with CRLF line endings. `config apply` failed with "the file's [trust] table differs",
and a replica that restarted with the file exited.

**Cause.** `trust.ca_certificate` is a multi-line string, and is compared as text.

**Other cases.** `keys reissue` compares the certificate in `authority.toml` in the same way. A byte order mark became part of a token.

**Fix.** Every PEM field loses its carriage returns when it is parsed, and a token its byte order mark.

**Rejected.** Normalizing the file's text would miss the escaped carriage returns in a configuration that a cluster has stored.

**Cost.** None.

**Tests.** `line_endings_do_not_change_the_trust_table` (xorcast-net) and the system test `files_with_crlf_and_a_byte_order_mark_are_read_like_the_originals` failed without the fix.
`stored_carriage_returns_do_not_change_the_trust_table` covers stored configurations.
