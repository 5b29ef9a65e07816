# Replicas on earlier copies of their directories served the old state while the origins were down

State: fixed

It is the part of [a developer's note](rollback-without-origins.md) in which the replicas have evidence. They listed a taken-down clip. A phone that had connected
by then still answered its `HEAD` after an origin had shown the loss.

**Cause.** A replica only distinguished a current directory from all others, so a copy counted as a reboot. Only a phone's handshake and admission checked for an unconfirmed restore.

**Fix.** A directory is *replaced* if it is new, behind its commit counter, or has another inode or change time. It stores that until it has caught up. A history that
begins with a majority of them, and each successor, serves only after one origin has been read. An intact state then needs no confirmation. While a restore is unconfirmed,
a replica answers no catalog request of a connected phone, so the gateway refuses reads that make no admission.

**Cost.** After an operator has copied or emptied most directories, the cluster needs one running origin to start; `status` says so. A reboot needs none.

**Tests.** In `operations::replaced_directories`, `earlier_directories_serve_nobody_until_one_origin_has_answered` and
`connected_phone_serves_no_clip_after_an_origin_has_shown_a_rollback` failed without the fix.
