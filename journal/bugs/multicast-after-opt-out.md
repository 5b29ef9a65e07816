# Multicast frames left a phone after its opt-out

State: fixed

An independent model tester (clients) saw frames after an opt-out on a slow link.

## Cause

Up to 4 MiB waited in the socket's buffer, where neither an opt-out nor their expiry reached them. They were confirmed as sent.

## Fix

The send buffer has 32 KiB, and the pacer stops while the socket is not writable. Frames then wait in the pacer, which purges and expires them.

## Cost

One `poll` call per frame. The kernel still held about 14 datagrams, which was [too many on a shared medium](shared-medium-frames-after-opt-out.md).

## Test

`multicast::frames_that_a_slow_link_cannot_carry_wait_where_a_purge_reaches_them` in `xorcast-radio`.
