# With the origin down, fans and operators were told that the cell was overloaded

State: fixed

A model's review of the demo found it: with the origin paused, the fan page said "Many fans are watching", the dashboard's alert blamed
the radios, and a stall blamed the fan's Wi-Fi.

**Cause.** Admission has one failure, `Overloaded`, also when it fails because no live origin holds the clip.

**Fix.** Such a refusal is `Unavailable`, after the low rendition has been tried. Both reasons have a retry time, so apps behave as before. The
alert's remedy names the origins, and the stall's message names no cause that the page cannot know.

**Test.** `request_that_no_origin_can_complete_is_refused_and_the_status_names_the_cause` now checks the reason, and failed before the fix.
