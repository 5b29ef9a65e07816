# An interrupted and repeated `keys rotate` deleted the keys that it committed

State: fixed

An independent model tester (operator) interrupted `keys rotate` while one origin was down, and repeated it. The repetition failed
with 409, the cluster trusted the first run's public keys, and their private keys were gone. No command could change the keys again.

## Cause

`rotate_keys` kept `pending-keys` only if its trust was already committed. The first request was still waiting for the stopped
origin, and committed after the repetition had replaced the directory.

## Fix

- Pending keys are reused whenever they build on the committed ones. Their certificates are issued again, for the present hosts.
- The directory is synced before the commit, and appears and disappears by a rename. If it cannot be read, the command fails; it
  used to delete it.
- `keys retire` and `keys reissue` first finish copying pending keys that the cluster trusts. An interruption between two files
  could leave the old authority and tokens beside new server keys, and `retire` then locked the operator out.
- `keys` commands in one directory take a lock.
- `keys rotate --discard-new-keys` starts a rotation again whose secrets are lost. It needs the operator's decision, because
  another directory can hold those keys. The API refuses it while a running server uses them.

Other commands that could not be repeated:

- `config add-cell` added a second cell, which nothing can remove. It now notes its target in `pending-cell-count` until it succeeds.
- `config apply`, interrupted between the commit and its update of the file, asked for `config pull` and a new edit.

Cost: none measured.

## Tests

`operations::repeated_commands` and `operations::trust_changes::rotation_whose_secrets_are_lost_starts_again`. The rotation test
failed before the fix with the tester's 409, and the configuration test at its second `add-cell`. The lock has no test.
