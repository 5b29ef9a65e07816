# A slow publication of a clip that is not in the catalog undoes a takedown

State: open

An independent model tester (clients) published and took down a new ID while another editor was uploading it. That upload then revived the clip. 0.3.0 does the same.

**Cause.** [An `expected_version`](bug-write-undoes-takedown.md) of 0 also matches a clip that has been published and taken down since the check.

**Partial fix.** The editor records which IDs have never been used. After the upload, it fails if one of them is known but not in the catalog.

**Cost.** Up to two more listings of the IDs per command.

**What remains.** An ID that had already been taken down before the upload, and a publication and takedown that both fall between the last listing and the commit.
A fix needs `taken_down_version` in the API and as a condition of the Raft command. That was not tried.

**Tests.** The system test `first_publication_does_not_undo_a_takedown_during_its_upload` failed without the fix.
`publication_of_a_taken_down_id_does_not_undo_a_second_takedown_during_its_upload` is expected to fail.
