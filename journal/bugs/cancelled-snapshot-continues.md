# A deposed leader kept sending its snapshot

State: fixed

An independent model tester paused a leader during a transfer over a link of 8 Mbit/s. After it resumed, its transfer shared the link with the new leader's.

**Cause.** Every request ran in its own task, so that an abandoned one keeps its TLS connection. openraft's cancellation therefore ended only the wait.

**Fix.** A snapshot's transfer runs in the caller's future, and its connection closes with that. The deposed leader now sends only the 0.9 MB that its socket had buffered.

**Test.** `abandoned_request_is_transferred_only_if_it_is_not_cancellable` in `xorcast-coordinator`.
