# An erased phone's ID stayed in the replicated state

State: fixed

A model tester found it. An app was suspended and killed during a request, and the phone was erased. Every later backup had its ID, with the cell and the request's time.

**Cause.** The erasure removed the phone's expired requests, but not their reservations, which only the expiry of a later request removes. Claims on a Wi-Fi channel had the same fault.
A request that was open during the erasure left all three until the next day, or for good.

**Fix.** One function removes all three for phones without a record. It runs at an erasure, each day, and when the request of such a phone expires. It needs command level 2; the first day after the upgrade removes what 0.5.0 has left.

**Test.** `erasure_before_or_after_the_expiry_of_a_request_leaves_no_id` in `xorcast-control`.

**Cost.** None that was measured.
