# A resumed upload published the file's tail as the clip

State: fixed

A model tester found it on real processes. `curl -C 300000 -T goal.ts` got 200, and phones listed half of the file.

**Cause.** The origin ignored `Content-Range`. It also ignored `Content-Encoding`, and replaced a query's bytes that are not UTF-8.

**Fix.** These get 400 or 415 before the body is stored. The dashboard forwards both headers.

**Cost.** None.

**Test.** `origin_publishes_only_a_whole_file_and_answers_every_error_in_json`.
