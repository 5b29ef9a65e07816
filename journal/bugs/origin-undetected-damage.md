# Admission counted on files that an origin had not verified

State: fixed

Found by a model's audit of the journal. A starting origin reported every present file as held. If the only copy had been damaged during the downtime,
requests were accepted until the verification reached it, and then never ended.

**Fix.** The origin stores the latest change time of a fully verified catalog (verification_mark.rs). After a start it verifies later files first, and
reports them as missing until then. Reporting every unverified file would refuse requests after each ordinary restart of a single origin.

**What no fix can reach.** Bytes can change on the disk without any change of metadata, at any time after the last read, and so between an
admission and its fetch. Another origin then serves the request ([lease](origin-lease-ignores-phones.md)). If every copy is damaged and peers cannot
complete it, the request now ends with an error ([lost versions](origin-lost-version.md)), and later ones are refused. Nothing reads idle files periodically.

**Cost.** A new file in the data directory, `verified-until`. At the first start after the upgrade or a copy of the store, each clip counts as missing
until it has been read.

**Test.** `recovery::file_that_changed_while_the_origin_was_down_is_never_reported_as_held` in crates/xorcast-origin fails without the fix.
