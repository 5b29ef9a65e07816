# Revoking a superseded token hides its phone from `readiness`

State: open

An independent model tester (catalog) found it on real processes. `token revoke --file` with a superseded token makes `readiness` omit a phone that has not connected since 0.3.0.

**Cause.** A regression of 70a9aae, which records the revoked token as the phone's current one. The tester judged that fix about as bad as its bug.

**Attempts.** None, for lack of time.

**Test.** None in the repository.
