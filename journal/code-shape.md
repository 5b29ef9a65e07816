# The shape of the code

## Problem

A design review found decisions in crates with I/O, two structs that hid what their users need, routing that the phone and the simulator each had, and several copies of the atomic replacement of a file. A first run of `.ci/check_module_cycles.py` then found 39 groups of modules that import each other, in 20 crates. Every change here is meant to keep the behavior.

## Crates

| Crate | I/O | Taken from | Has |
| --- | --- | --- | --- |
| `xorcast-config` | No | `xorcast-net` | The configuration's types, validation, revisions and advertised addresses |
| `xorcast-rollout` | No | `xorcast-net`, the coordinator | Surveys, clock rules, restart order, `plan_config_change` |
| `xorcast-diagnostics` | No | The coordinator | Problems, alerts and the dashboard's views |
| `xorcast-cluster` | Yes | `xorcast-net` | Secrets, certificates, `init`, the samplers of the servers |

- **One crate for all rules** was the first idea. Phones need the configuration but no rollout, and origins need the rollout but not `xorcast-control`, on which the diagnostics depend.
- **Moving only the rules** left the phone depending on them through the samplers, and through the bus server in `xorcast-radio`. So the samplers have a crate, and the bus server is the feature `server`. The phone also had the API's client, with redb and clap, only because `xorcast-origin-client` enabled a feature that it did not use. `scripts/check-dependencies` now rejects these dependencies.
- **Sockets and files** of `Address` and `ClusterConfig` are the traits `AddressExt` and `ConfigFile` in `xorcast-net`, because a crate cannot add methods to another's type.

## Structs

- The planner's `Request` has parts for allowances, delivery timing, report times, the loss estimate and the transmissions in flight. Four simulations (`random` seed 3, `random-pauses` 5, `random-excessive` 7, `demo` 1) wrote identical CSV files before and after. The shared airtime moved into `Allowances`, which a departed request keeps; `restore_from` drops it, as before.
- The coordinator's `Context` has `Configs`, `Health` and `Surveys`, and the monitoring tasks take only the parts that they use. The API's handlers, the phone server, the supervisor and the two drivers still take the whole context.

## Routing

`route_message` in `xorcast-phone-core` decides which part of a phone gets a replica's message, and drops stale fill commands. One object that owns both state machines was rejected: the library locks them separately, and holds an order back while its pieces are read from storage. So each driver still performs the outputs itself, and passes retired contents from the placement to the delivery. The library also filters fill demands to standbys, which the simulator does not.

## Files and errors

The configuration files, the origin's store and Raft's files share `replace_file_with`. The phone's listing keeps its own rename, which does not sync. No product code matched errors by text any more: the API already had `ErrorCode`. Raft's simulation and the black-box fault check still compare messages, as tests do.

## Import cycles

The check looks at sibling modules, and follows re-exports. A module may use what its ancestors define, since most state machines spread one `impl` over their children. Method calls need no import, so the check does not see them. Most cycles came from a type or a constant that lived beside its main user, and ended with a module for it. Two cycles remain, both in `xorcast-planner`, which the script exempts: 16 modules around `Cell`, and `inherited_pieces` with `planner`. The first needs modules for `RequestSlot`, `Group`, and `Class` with the grant times, and `cell.rs` must stop calling `pairing` and `relays`.

## Repeated text

A search for runs of six equal lines found 366 pairs. Of the 200 longest, those outside tests are the frozen replay of earlier formats, which must not follow the current code, and signatures, arguments and lists of constants. None was merged.
