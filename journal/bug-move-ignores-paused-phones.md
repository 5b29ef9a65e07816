# A move stops the only replica of suspended phones

State: open

An independent model tester (delivery) found it on real processes. `config move replica` can stop the only replica that suspended phones reach, or that up to 1% of a cell reaches without open requests.

**Cause.** A regression of 7c4a427: `ping_phones` ignores silent phones, even if none answers. That fix is kept, because this needs both a partition and a suspension.

**Attempts.** None, for lack of time.

**Test.** None in the repository.
