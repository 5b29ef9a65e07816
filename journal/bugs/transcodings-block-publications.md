# Two transcodings blocked every further publication at an origin

State: fixed

A model tester saw a third `PUT /v1/publications` wait for 48 s.

**Cause.** The two permits for checks and commits were held until ffmpeg had finished the low rendition. The dashboard also gave up after 30 minutes, before ffmpeg's own timeout for a clip of three minutes.

**Fix.** A request returns both of its permits at the commit, and waits for one of two transcoding permits. The dashboard probes the origin instead of limiting the total time.

**Cost.** An origin can hold 32 temporary files instead of 16.

**Test.** `transcodings_delay_no_publication_and_a_repetition_finishes_an_interrupted_one`.
