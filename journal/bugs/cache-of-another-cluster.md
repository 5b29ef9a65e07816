# An accepted request failed on the cache of another cluster

State: fixed

An independent model tester (clients) started a phone on a data directory that another cluster had filled. An accepted request failed.

## Cause

Content IDs start at 0 in every cluster, so the phone decoded with pieces of another clip until its enrolment had evicted them.

## Fix

The directory stores its cluster's ID, and the cache and the listing of another cluster start empty. Earlier releases stored no ID, so each acceptance, prefetch
and assignment also compares the clip's encoding hash with the cache's, and pieces of another encoding count as damaged.

## Test

`phone::storage_recovery::cache_of_another_cluster_is_never_used_for_a_request`, with and without a stored ID.
