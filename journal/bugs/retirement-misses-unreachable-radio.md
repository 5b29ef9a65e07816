# `keys retire` missed a radio that only phones can reach

State: fixed

An independent model tester (operator) let the radio's port admit only phones, installed new keys everywhere else, and retired the previous ones in a
match. The command succeeded, and all 16 phones lost their radio. Without tolerances, accepted requests took up to 27.4 s. 0.3.0 has the bug too.

## Cause

`find_untrusted_server` takes a server that accepts no connection for a stopped one. Replicas knew of running origins and replicas, but not of radios.

## Fix

During a rotation, a radio's polls of the revocations carry its index and certificate. Before a replica commits other keys, it listens for three poll
intervals, and refuses if the new `trust` rejects a reported certificate. A radio has no token, so a report counts only from the radio's configured host.

Rejected: to infer a running radio from the phones' links, which would block every retirement behind such a firewall, and in a multicast venue that has
kept the radio of `init`; and to let the radio exit, which leaves the phones without it all the same.

## Cost

`keys retire` takes 1.5 s longer if radios are configured. An unreachable radio is still missed if its polls have another source address, as behind NAT,
or if they do not reach the replica that handles the command.

## Test

`keys_are_not_retired_while_an_unreachable_radio_has_the_previous_ones` in `xorcast/tests/system/operations/trust_changes.rs`
shows the fixed case.

## Final fix

A radio now [signs its report](../moves.md) with its certificate's key, so the source address does not matter, and
`keys_are_not_retired_while_an_unreachable_radio_reports_from_another_address` passes. `keys retire` is refused in `live`, and waits until no request is open.
A radio that cannot reach the replica that handles the command is still missed, but that makes no accepted request late.
