# A second restore reused content IDs and version numbers, and froze the phones' catalogs

State: fixed

An independent model tester (operator) restored one backup twice. Running phones then ignored publications and takedowns, and honest
phones were quarantined for sending the earlier file of a content ID. The reuse of version numbers was a lead from reading.

## Cause

A restore added 20,000 to the backup's next content ID, which gives the same ID each time, and phones ordered listings by that ID.
Version numbers did not move at all.

## Fix

`state/restoration.rs` lists everything that a restore moves back.

- The write revision becomes the Unix time in microseconds, and orders listings.
- Content IDs skip two for each second since 2026 or the previous restore, and to 20,000 past the highest that an origin remembers.
  32 bits cannot hold a time that is fine enough alone. If no origin answers, two restores can still overlap when more than two files a
  second were published between them, or when the first restore was of a backup that itself followed a restore by less than three hours.
- New versions are numbered from the next content ID, which no earlier version number exceeds.

## Cost

After a restore, new versions have numbers in the tens of millions, and a content ID takes 4 or 5 bytes of a frame's header instead of 3.

## Test

`operations::restores::repeated_restore_reuses_no_identifier_and_phones_follow_the_catalog` timed out on 0.3.0.
`operations::restore_sequences` checks the identifiers over seeded sequences of restores.
