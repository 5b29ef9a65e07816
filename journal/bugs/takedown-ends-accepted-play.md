# After a takedown, a jump or a pause ended an accepted play

State: fixed

Found by a model tester. The new booking was refused as `UnknownClip`, and a jump also lost the bytes that had been booked. A system test asserted that refusal, against the manual.

**Cause.** The admission refused a clip without a current version before it considered that the play was resumed.

**Fix.** From command level 2, a resumed play keeps its version through a takedown, an expiry and an embargo. Any phone can call its play resumed, so the planner then requires the play's signed acceptance, which the phone now sends.

**Cost.** About 150 bytes per further booking. An app of release 0.5.0 sends no acceptance, and is refused as before. So is a play whose acceptance has a retired key.

**Tests.** `only_a_play_with_its_own_acceptance_resumes_after_a_takedown` (xorcast-control), and the first test of `phone::plays` (system).
