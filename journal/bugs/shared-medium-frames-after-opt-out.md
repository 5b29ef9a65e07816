# On a shared multicast medium, frames left seconds after an opt-out

State: fixed

An independent model tester (core) let 50 phones share one medium that was slower than `bus_mbit_s`, and opted 12 of them out. 0.3.0 has the bug too.

## Cause

The send buffer held about 14 datagrams, which no purge reaches. That is 0.17 s for one sender, but each of N senders gets only 1/N of the medium. Most orders have fewer frames, so they were confirmed at once, and the planner saw no congestion.

## Fix

The send buffer holds one datagram, and the others wait in the pacer. After a wait for the socket, the pacer makes up for at most 15 ms, because it would otherwise spend each frame's airtime twice.

| Medium | Frames later than 0.25 s before (two runs) | After (one run) |
| --- | --- | --- |
| 2 Mbit/s | 152 and 163 | 0 |
| 6 Mbit/s | 176 and 99 | 0 |

The control at 100 Mbit/s failed on the overloaded machine with both versions: 255, 4 and 67 late frames with the fix, and 44, 9 and 162 without. Orders were late there too, and the script times frames in a process of its own, so the likely cause is the lack of CPU time.

## Cost

The one datagram still waits for one of each other sender: 0.25 s with about 45 backlogged senders at 2 Mbit/s. A Wi-Fi driver can no longer aggregate one phone's frames, which was not measured, for lack of such hardware.

## Test

`multicast::kernel_holds_one_frame_of_a_sender_with_a_small_share_of_the_medium` in `xorcast-radio`.
