# A slow publication of a clip that is not in the catalog undoes a takedown

State: fixed

An independent model tester (clients) published and took down a new ID while another editor was uploading it. That upload then revived the clip. 0.3.0 does the same.

**Cause.** [An `expected_version`](write-undoes-takedown.md) of 0 also matches a clip that has been published and taken down since the check.

**Failed attempt.** The editor listed the known IDs again after its upload. That missed an ID that had been taken down before, and a takedown between that listing and the commit.

**Fix.** The check reads `GET /v1/takedowns`, and sends `ExpectedVersion::TakenDown` for a clip that is not in the catalog. The commit fails if a later version has been taken down.
A repeated check compares its findings with the previous ones, so a conflict on another clip does not hide the takedown. The second listing is gone.

**Cost.** One more read per check. The enum's first two variants are encoded like the former `Option`, so stored logs are unchanged.

**Tests.** `publication_of_a_taken_down_id_does_not_undo_a_second_takedown_during_its_upload` (system) and `publication_does_not_undo_a_takedown_just_before_its_commit` (coordinator) failed without the fix.
