# `status` showed a healthy cluster that could not commit

State: fixed

An independent model tester (operator) stalled the disks of both followers. Every request was refused, but `status` exited with 0, every `/readyz` was 200, and the dashboard had no alert. 0.3.0 has the bug too.

## Cause

All three counted heartbeats. The monitor of the log's lag compares a replica with a majority of working others, so it is silent when most of them stall.

## Fix

A replica reports a stall after 5 s in which it has applied nothing although its log has a later entry, or in which it has led without a majority's answers. That is a problem in `status` and on the dashboard, and `/readyz` is 503. `status` fails if the leader reports it.

The first version reported an idle cluster of one replica, whose leader gets no answers.

The stall is only reported. Treating it as a lag would make every replica give up its cells, and accepted requests would lose their planners.

## Cost

The status has the new field `is_commit_stalled`. A stalled disk shows only once something is written.

## Test

`operations::stalled_disk::status_fails_while_two_stalled_disks_prevent_every_commit` in the system tests.
