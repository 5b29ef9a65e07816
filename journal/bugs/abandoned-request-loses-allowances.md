# A quiet cell ignored the ninth resumption of a request

State: fixed

**Found by** a model, when [rarer lease renewals](../lease-messages.md) made `request_is_resumed_after_any_number_of_suspensions_and_moves` fail at its eleventh suspension.

**Cause.** A round removes a request after 6 s of silence, and keeps its allowances. A planner that hears no phone plans no round, so the cleanup after the deadline could come first, and it
dropped the allowances. Each resumption then counted toward the limit of 8 new ones, after which the planner ignored the request. The test had passed because renewals caused enough rounds.

**Fix.** The cleanup removes the request as a round does. It costs nothing.

**Test.** `request_that_is_abandoned_between_rounds_keeps_its_allowances` in xorcast-planner.
