# The response to a publication described a later state

State: fixed

Suspected by a model's reading of `commit_versions`, and shown by an independent model tester (clients): a `PATCH /v1/clips` that was repeated with its
`Idempotency-Key` got another editor's title, and after a replacement and `phase placement` a 409.

**Cause.** The handler described the versions after the commit, and a repetition rebuilt them from the catalog of its own time.

**Fix.** The state describes the clips in the commit, and stores that response with the write's ID. A seat import's response was suspected too, but
depends only on the request and on the configuration, which the commit checks.

**Failed attempt.** The first change only made the manual describe the later title and the 409, on the argument that 65,536 responses of up to 10,000 clips
each cannot fit a replica's memory. That weakened the promise, and the tester's script still failed.

**Cost.** The state keeps responses until later ones have 65,536 clips, about 200 bytes each without a long title. An older repetition still changes
nothing, and gets the 409, which says that the write has taken effect.

**Tests.** `repeated_write_gets_the_first_response_and_does_not_wait`, which used to expect the 409, and
`response_describes_the_clips_as_of_the_commit`, both in crates/xorcast-control.
