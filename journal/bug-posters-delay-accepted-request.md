# Poster reads make an accepted request late

State: open

An independent model tester (clients) found it on real processes. On a slow link, the app's poster reads can make an accepted request late.

**Cause.** `Catalog::fetch_poster` does not yield to requests. At 3 Mbit/s, one took 32 s instead of 8.5 s.

**Attempts.** None, for lack of time.

**Test.** None in the repository.
