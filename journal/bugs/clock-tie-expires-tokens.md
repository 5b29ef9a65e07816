# A replica that won a tie of clocks told phones that their tokens had expired

State: fixed

A lead, reproduced. Two replicas restarted with clocks 20 years apart, and no origin ran to break the tie. The one with the lower index served, and rejected a valid
phone token as expired, which fails requests instead of refusing them.

**Fix.** In a tie, a token has expired only if it has by the earliest tied clock. A replica with a clock that is known to be ahead already did that for its API.

**Test.** `tied_clock_does_not_expire_a_token_that_is_valid_by_the_other` (system) failed without the fix.
