# Phones crashed when the radio was disabled, and missed an added radio or added channels

State: fixed

A model tester found all three on real processes.

- `config set bus_mbit_s=0` made every connected phone panic.
- A radio that a venue added stayed unused until each app restarted, so the origins served every request.
- After `config set channel_mbit_s`, a phone that restarted with the app's earlier `cluster.toml` reported no channel. 11 of 12 requests were late.

**Cause.** The start had its own path to the configuration. It started the radio's task only if there was a radio, so that task assumed one, and it read
the channels from the app's file before the stored revision was loaded. `control_rtt_ms` reached only one of its two users.

**Fix.** The radio's task always runs, with an optional radio. One function passes the configuration to the state machine, at the start and after each change.

**Cost.** One idle task in a phone without a radio.

**Tests.** `phone_configuration` in the system tests. One of them sets the numeric keys to their limits under a running phone.
