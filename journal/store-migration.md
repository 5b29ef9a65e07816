# Opening a Raft store of format version 1

Segments, the integer origin ledger and several catalog rules change both `Command` and `VenueState`. A store of release
0.1.0 holds a snapshot and a log suffix, and each replica's snapshot is at another index. The suffix can end with
uncommitted entries, so it cannot be folded into a snapshot. All replicas must still reach one state.

| Option | Result |
| --- | --- |
| Translate each command, and apply it by the current rules | Wrong. An `Admit` succeeded or failed by the floating-point origin pool, and an open request decides later `SetAllocation`s and purges. |
| Also resolve each `Admit` with a frozen pool | Right only while `convert(old_apply(c))` equals `new_apply(translate(c))` for every command. Any new rule breaks that silently: a weight that survives a takedown exists on a replica that replays the takedown, and not on one whose snapshot is past the purge. A clip ID that is now invalid does the same. |
| The first new leader commits its whole state | Right, but it is one entry of 50 MB or more, and the old entries still need a decoder. |
| **Replay old entries by the old rules, and convert once** | Right by construction. It costs about 550 frozen lines, and later changes touch only `convert.rs`. |

Each batch and snapshot carries its payload's format version. The state stays in version 1, in new snapshots too, until
the first version 2 batch, which is the barrier that a replica commits before it serves. Old and new replicas do not
connect, so no version 1 batch follows it. The only rewrite on disk adds the version to each entry, in the transaction
that raises the database's version, so a crash leaves either format whole.

The frozen rules were compared with the release's own code on 20,000 random commands (739 refused by the pool, 731 stale
allocations), state against state after every 40: no difference. A run of 400 commands is the test fixture.

A first version converted only at the first new batch. Origins read their policy from replicas that are not ready, and
would have seen the snapshot's phase with a later log index. The conversion is now published after each replayed run.

## Format version 3

Version 2 is frozen in the same way, and the two versions share the allocation, the phone table and the write revisions.
The conversion from 1 to 2 is frozen too, because a log can hold batches of both. Sharing the current rules with version
2 would have saved about 600 lines, and would have let any later rule change make replicas diverge silently.

The frozen rules were compared with release 0.2.0's code on 30,000 random commands (6,498 rejected, 2,003 refused), half
of them on top of a converted version 1 state, state against state after every command: no difference. The conversion to
version 3 was the identity at that commit. A run of 600 commands is the test fixture. The comparison did not reach the
limits on clips, posters, tags and viewers.

## Format version 4

Version 3 is frozen on top of version 2: a command whose effect did not change goes to version 2's rules, which only became
visible to it. The conversion from 2 to 3 is frozen too.

The frozen rules were compared with release 0.3.0's code on 30,000 random commands (4,978 rejected, 2,012 refused), half of
them on top of a version 2 state that the release had converted, state against state after every command: no difference.
A run of 600 commands is the test fixture. The comparison did not reach the limits on clips, posters, tags, viewers and
match records.

## Format version 5: names instead of positions

With postcard, every new field of a command or of the state needed a format version, and so another frozen copy of the
rules. Version 4 shows what was done to avoid that: two facts are stored as variants of the write revisions' `Target`, and
`AdoptLayoutsWithoutAmounts` exists only to keep its index. Version 5 stores commands and snapshots as CBOR with names.

Version 4 is frozen on its own, because nearly every type that it uses was about to change. A script copied the types and
the functions that `VenueState::apply` reaches from six crates, about 3,100 lines. Only postcard, the signature check and
the hash functions are shared. The frozen rules were compared with release 0.4.0's on 120,000 random commands of all 39
kinds (21,862 rejected, 8,747 refused), in 200 logs, half of them on top of a converted version 3 state, state against state
after every command: no difference. The conversion to version 5 was the identity at that commit. One log of 600 commands is
the test fixture. The comparison did not reach the limits on clips, posters, tags, viewers and match records.

Best of five runs in the test profile, on a shared machine. Each cell has the size, and the times to encode and to decode.

| Value | postcard | CBOR (minicbor-serde) | MessagePack (rmp-serde) |
| --- | --- | --- | --- |
| State of 100,000 phones and 600 clips | 123.8 MB, 124 ms, 178 ms | 135.4 MB, 154 ms, 206 ms | 135.3 MB, 155 ms, 212 ms |
| `Admit` with a booking | 122 B, 0.28 µs, 0.28 µs | 440 B, 1.06 µs, 1.03 µs | 439 B, 0.92 µs, 0.96 µs |
| Full placement report of 600 clips | 2,313 B, 7 µs, 19 µs | 22,871 B, 46 µs, 67 µs | 22,518 B, 41 µs, 58 µs |

The two named encodings are equal within the noise. CBOR was chosen because it is an IETF standard. The snapshot grows by 9%
only, since the placement records are byte strings. I had expected `Admit` to be the command that matters, but 15,000 of
them are 6.6 MB. The placement report is the one: a report from each of 100,000 phones would be 2.3 GB of log, and would
trigger 90 snapshots instead of 9. Its holdings therefore stay postcard tuples, in one byte string.

## Command levels

Names make a new command possible without a format version, but not safe: an older replica fails on an unknown variant, and
silently skips an unknown field, after which it diverges. So each replica reports the level that it supports, the leader commits
the minimum once all have answered, and a proposer rejects a command above the committed level.

Replicas could have committed their own levels instead, but such a record outlasts the downgrade of a replica that is down. The check
against a higher level is in the decoder of the level itself, so it covers the log, snapshots and backups without a hook in each.
No command needs a level yet; a new cluster still raises 0 to 1, so the path runs in every test.
