# A restore revived takedowns unnoticed, and origins then deleted the later clips

State: fixed

A model's audit of the manual and the code found that only the replicas' logs listed the changes since a backup, and that origins
deleted the files published since then after their retention time.

## Fix

Each origin stores a record of the catalog, and deletes none of its files. A restored cluster gives it a new record only after it has
committed the old one. The state then has the differences, which `status` names until the operator repeats them or confirms, and the
later files, which every new record lists until their clip is published again or taken down.

A record that is later than the state also shows a loss without a backup, such as the return of all earlier directories. That now counts
as a restore. A cluster that started on empty directories skips the identifiers and takes the revocations, but needs no confirmation.

## Cost

A file `catalog-record.json` at each origin, rewritten after each API write, and new fields in the replicated state. Changes in the
last 0.2 s before the loss, or while every origin was down, are not known.

## Tests

`operations::restores::status_names_the_clips_that_a_restore_changes_and_origins_keep_the_later_files` and
`return_of_all_earlier_directories_counts_as_a_restore`. They cannot pass on 0.3.0, which has no record to wait for.
