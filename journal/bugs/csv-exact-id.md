# A CSV row changed another clip than that of its exact ID

State: fixed

An independent model tester (clients) had the clips `save` and `save `. With `clip update --csv`, the second one's row changed the first. So it did with `clip publish`.

**Cause.** These commands trimmed an ID before they resolved it.

**Fix.** They pass the stored IDs, or those of their files, to the reader, as `clip forecast` does.

**Test.** `row_names_the_clip_with_its_exact_id` in `xorcast-editor`.
