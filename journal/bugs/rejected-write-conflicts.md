# A takedown of an unknown clip gave unrelated publications a 503

State: fixed

A lead from reading. All IDs that no accepted write had named shared one write revision, which each rejected write raised. A client that polled with
takedowns could therefore keep every first publication failing.

The state now keeps up to 10,000 such IDs with their own revisions, and falls back to the shared one only when that list overflows. It costs a field in the stored format.

The test is `rejected_takedown_conflicts_only_with_publications_of_its_clips` in crates/xorcast-control.
