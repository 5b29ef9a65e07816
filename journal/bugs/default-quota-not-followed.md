# A phone's default quota ignored later configurations

State: fixed

Found by reading. Without `--quota-bytes`, `xorcast phone` kept the `typical_quota_bytes` of its configuration file, whatever later revision it had.

## Cause

The command read the default once, before the phone loaded or received a later revision.

## Fix

`PhoneOptions::follows_typical_quota` makes the quota follow each revision, until the app sets one.

## Test

`phone::fill_changes::default_quota_follows_the_latest_configuration_also_after_a_restart`.
