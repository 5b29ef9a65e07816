# A killed app's play blocked `phase placement` for minutes

State: fixed

A model tester killed an app during a play of 45 minutes. `phase placement` timed out, and the play stayed open for 12 more minutes.

**Cause.** Only `Close` or the last segment's deadline ended a record, although the planner had long released the play's capacity.

**Fix.** From command level 2, a play's record also expires after its reservation, like a plain request after its deadline. The planner renews no record of a phone that has been silent for 30 s. A phone that returns later resumes it, and the planner reopens the record.

**Test.** `plays::play_of_a_killed_or_silent_app_is_not_open_after_a_minute` in xorcast-control.
