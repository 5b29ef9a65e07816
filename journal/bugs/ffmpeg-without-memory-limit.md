# ffmpeg could stop its origin, and some of its failures were silent

State: fixed

A model tester read that ffmpeg had no memory limit in the origin's service, and that every missing file counted as a missing ffmpeg. A model tester noted that generated posters stop at the catalog's limit without a warning.

**Cause.** systemd stops a unit when the kernel kills any of its processes for lack of memory. The error of a missing `$TMPDIR` has the kind of a missing program.

**Fix.** ffmpeg gets 4 decoder threads, 4 GiB and the highest `oom_score_adj`, and the unit `OOMPolicy=continue`. A 10-bit 8K video needed 3.6 GB with 16 threads, and 1.6 GB with 4. Only an ffmpeg that is not on `$PATH` is silent.

**Cost.** A large video decodes on fewer cores.

**Test.** `operations::generated_files::ffmpeg_has_a_memory_limit_and_only_its_absence_is_silent`. It fails on 0.5.0. No test runs under systemd, or reaches the warning about the posters' limit.
