# An editor's download was outside the cap

State: fixed

A model's reading of `get_clip` suspected it, and a test confirmed it. `GET /v1/clips/HASH` with an editor's token sent at the link's rate in any phase.

**Cause.** Origins copy clips from each other through the same endpoint, which never met the pacer.

**Fix.** Outside the `placement` phase, an editor's download is paced like a fill (download.rs), also if the phase changes during it. Only the
lease holder sends it, so the endpoint takes `Range: bytes=N-`, and the editor continues at the next origin until 5 s pass without progress.
An editor that returns to an origin makes it bid for the lease, as a phone does.

**Cost.** In `live` and `closed`, a download takes the cap's time, and waits for every fetch. That includes `clip segment`. An origin without the
lease answers 503 at first. A continued download reads the file from its start again, and a failure takes 5 s longer.

**Tests.** crates/xorcast-origin/tests/server/downloads.rs. The first was the expected failure; the others cover a handover and an unreachable holder.
