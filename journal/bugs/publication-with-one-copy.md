# A publication was confirmed with one copy

State: fixed

Found by a model's audit of the manual, which told editors to keep their files after a warning. With one of two origins down, `clip publish`
succeeded, and the loss of the other disk then lost the clip. Backups hold no clips. A model's reading of `upload_clip` also found that
the warning disappeared when a later file of the batch reached that origin.

**Cause.** An upload succeeded once any origin had stored the file, and the publisher remembered only each origin's last result.

**Fix.** With several origins, an upload needs two stored copies. With one, it retries the other origins for 5 s, which covers a restart in a
change of the configuration, and then fails before the commit. `--allow-single-copy` accepts one copy. An origin that has missed any
upload is named in a warning.

**Cost.** While one of two origins is down, publishing needs the option. The HTTP API had [the same bug](api-publication-with-one-copy.md).

**Tests.** crates/xorcast-origin/tests/server/copies.rs, and `killed_origin_gets_the_clip_that_was_published_in_its_absence`. Three
testers' scripts publish while an origin is unreachable or full; copies of them pass the option, and change nothing else.
