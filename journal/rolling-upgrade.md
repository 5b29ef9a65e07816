# Upgrading one server at a time

**Problem.** [Protocol 5](protocol-5.md) and [command levels](store-migration.md) were designed for mixed releases, but no two releases had ever run together.

**What was still in the way**, found by reading:

| Obstacle | Remedy |
| --- | --- |
| Servers parsed each other's `cluster.toml` strictly. One new key with a default would have made an earlier replica refuse the later one's connections, and call it incompatible | Text from another server is read by its known keys. An operator's file stays strict |
| An earlier server would then drop a new key's value, and disagree under the same revision | Only moves are committed while the versions differ |
| The API's bodies refuse unknown fields, and the log stores some of them | A new field there is omitted at its default. The fixture of format 5 checks that |
| An operator could not see when the next server may stop | `xorcast status --wait` |
| Nobody knew the phones' versions, and a rejected app got `Unauthorized` | The handshake has the release; `min_phone_version`; `UpgradeRequired` |

**A second executable** for the test:

| Option | Verdict |
| --- | --- |
| A Cargo feature, or an environment variable | Product code would have a test's messages and commands. A feature also rebuilds every crate, optimized |
| The previous release | None has protocol 5 yet; [see below](#messages-of-an-earlier-release) |
| **An edited copy of the source** (`scripts/check-upgrade`) | It uses the real decoders and derives. It shares the test build's dependencies, and its own crates are not optimized. An edit that no longer matches fails the script |

The copy builds in 90 s on a loaded machine. It has a further command and level, a key of `cluster.toml`, fields in messages, grants, reports and the snapshot, and messages of an unknown kind.
The test upgrades three replicas, two origins and the radio while 12 phones overload the venue, with one later phone throughout. On 4 cores it takes 67 s: 387 requests played, the slowest in 15.4 s, and 11 were refused.
On 2 cores it exceeded the scripts' usual 150 s. Its first run found one more obstacle: the earlier `xorcast config` could not read a later replica's configuration, so it could not have moved a server.

**Limits.** Servers need the same protocol version, so a version 6 would need an outage again, or a range in their reports. The phone counts are of connected phones, and omit suspended apps that a replica has disconnected.
The command level rises as soon as the last replica is upgraded, which ends the way back; a manual step would keep it open, but would be forgotten.

## Messages of an earlier release

Two executables of one source missed a new required field [twice](season-walkthrough.md#findings). Two checks now cover that.

- `scripts/check-upgrade --from COMMIT` builds the earlier release, or takes its executable, and upgrades its cluster under load with phones of both. From a build of 3b3b3ddf it took 86 s: 602 requests played, the slowest in 15.7 s, and 22 were refused.
- The ordinary tests decode [143 frozen messages](../crates/xorcast-proto/tests/frozen), and JSON bodies. For the enums of the phones' protocol they also fail if a variant has none. Most were captured by a temporary patch of the encoders, in real runs with restarts
  and a restore and in simulations; of each kind, the one with the most fields was kept. The kinds that no run sent were written from their definitions. They do not show that an earlier release reads a later one's messages.
