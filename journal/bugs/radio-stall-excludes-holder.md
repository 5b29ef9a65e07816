# A tolerated radio stall, or one phone, excluded a healthy holder for 20 s

State: fixed

An independent model tester (delivery) found both regressions of [the fix for unheard senders](unheard-sender-keeps-orders.md). After a radio stall of 1.2 s and the opt-out of 57% of the sharers,
15 of 48 requests were late. One phone that had requested a clip twice, and lost its reception, also excluded a holder that another phone heard.

**Cause.** A stall looks like an unheard sender, and nothing ended the exclusion early, so the stall used up the reserve for the loss of sharers. The majority counted requests instead of phones.

**Fix.** The first exclusion lasts 1 s, and each further one twice as long, up to the deadline. The planner ends it in its next round, not at the phone's next renewal. The majority counts phones.

**Cost.** A holder that stays unheard gets at least 48 more transmissions after each exclusion, about four times per deadline.

**Tests** in xorcast-planner, which failed without the fix: `holder_gets_orders_again_after_a_stall_of_the_radio` and `two_requests_of_one_phone_exclude_no_holder`.
