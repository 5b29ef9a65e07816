# Two clients that trickled their bodies kept out all large writes

State: fixed

A model suspected it from the code. A body keeps its share of the replica's 128 MiB while one byte arrives every 30 s. `expected_version` also buffered its JSON in up to 32 times the size.

**Cause.** The only timeout was on the time without any progress.

**Fix.** A body that has not grown by 256 KiB in 30 s gets 503 if another has lacked memory meanwhile. A minimum rate without that condition would end slow uploads that harm nobody. `expected_version` has at most 4 KiB. An origin still reserves an upload's `Content-Length` on its disk at once, so that the upload cannot fail near its end; only an editor can do that, who could as well send the bytes.

**Cost.** Under contention, a write from a link below 70 kbit/s is repeated.

**Test.** `trickling_body_keeps_its_memory_only_while_no_other_needs_it`, `long_value_is_rejected_before_it_is_buffered`.
