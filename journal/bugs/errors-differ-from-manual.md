# An origin's errors were not JSON, and a refused body broke its connection

State: fixed

A model tester found it on real processes. An origin answered a wrong path or method with an empty body. The dashboard's routes parsed 60 MiB. A client that sends its whole body first saw a 413 as a broken connection, which the manual tells it to repeat.

**Cause.** Only the replica's router converted its errors, and the editing routes inherited its largest limit. A server that closes a socket with unread data resets the connection.

**Fix.** All servers share the conversion. The dashboard takes 64 KiB of JSON. After it has authenticated a write, a server reads and discards a refused body for up to 60 s, while it responds at once.

**Cost.** That traffic.

**Test.** `origin_publishes_only_a_whole_file_and_answers_every_error_in_json`, `client_that_sends_its_whole_body_first_gets_the_refusal`.
