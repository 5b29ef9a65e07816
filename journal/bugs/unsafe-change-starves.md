# In `placement`, a change that needs an idle cluster refused no request, and timed out

State: fixed

An independent model tester (operator) raised `bus_loss` while phones sent overlapping requests.

**Cause.** Admission paused only with the commit, which needs a moment without open requests.

**Fix.** Each attempt that finds open requests commits `RefuseRequests` for 10 s. The change, or setting the phase, ends that early.

**Cost.** Requests are refused for up to 10 s after an abandoned command.

**Test.** `operations::safe_changes::change_that_waits_for_open_requests_refuses_new_ones`.
