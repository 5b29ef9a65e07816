# A client sometimes got a broken pipe instead of the dashboard's 413

State: fixed

`origin_publishes_only_a_whole_file_and_answers_every_error_in_json` failed in a full CI run, and then in 2 of 10 runs.

**Cause.** The JSON routes closed the connection while the client was still sending its oversized body. Only uploads discarded the rest of a refused body.

**Fix.** The JSON routes do so too. The test is unchanged.
