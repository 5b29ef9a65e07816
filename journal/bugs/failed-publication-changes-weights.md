# A failed `clip publish` changed the weights of other clips

State: fixed

Found by a model's audit of the manual, and shown on real processes: with one of two origins down, `clip publish save.bin --csv weights.csv` failed, but the
stored clip that the CSV file named had its new weight.

**Cause.** The command committed those weights before the upload, so that the cluster would reject an unknown ID early.

**Fix.** The editor checks the IDs itself, and sends the weights as the first part of the publication's [batch](large-batch-not-atomic.md). The last part
applies both or neither. A second commit after the publication was rejected without being built, because it could fail alone.

**Cost.** `PATCH /v1/forecast` takes a batch's query. Such a commit tries the publication on a copy of the catalog first. No stored format changes.

**Tests.** `failed_publication_changes_no_weight_of_another_clip` in crates/xorcast, and `staged_weights_and_publication_commit_together_or_not_at_all` in crates/xorcast-control.
