# Posters failed while one replica was paused

State: fixed

An independent model tester (clients) paused one replica, and concurrent reads of posters failed.

## Cause

Each timeout advanced one shared counter, so concurrent timeouts led back to the replica that did not answer.

## Fix

Each read of a poster or of the committed summary counts its own attempts, and tries every connected replica. Concurrent failures advance the shared counter
once.

## Test

`phone::posters::concurrent_reads_fail_over_from_a_paused_replica_once`.
