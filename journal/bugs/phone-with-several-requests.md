# The reserves for one lossy receiver and one mover covered one request

State: fixed

An independent model tester (core) found it, with `tolerated_cell_outages = 0`. A phone with 8 accepted requests and 40% loss needed 21.0 s.
When such a phone moved to a full cell, it needed 21.4 s, and another phone there 23.1 s.

**Cause.** Admission applied the loss and the move to the largest request. They affect all requests of a phone.

**Fix.** `find_busiest_phone` sums each phone's requests in deadline order. On real processes, the two cases now take at most 15.5 s and 19.9 s.

**Cost.** They accept 6 of 8 and 11 to 14 of 16 requests. A silent request keeps its phone's slot, so a reused slot can overstate the reserve for 30 s.

**Limit.** Six runs of the move took 14.9 to 19.9 s, and longer with more accepted requests. The probable cause is that both cells admit at the
same time, and a commit tests only the summed rates.

**Test.** `lossy_receiver_loses_frames_of_all_its_requests` and `largest_mover_takes_all_its_requests_to_the_other_cell` (xorcast-admission).
