# Three regressions of the fixes for writes and publications

State: fixed

A model tester found them while trying to break those fixes. 0.5.0 has none of them.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The dashboard's repeated change to `placement` got a 409, and left the venue closed | The first attempt's own closing counted as a later write | After that conflict, a keyed request repeats its closing, which only an earlier attempt of it can pass | `repeated_change_to_placement_continues_after_its_own_closing_but_not_after_a_later_phase` |
| Near the 40 MB of posters, a recut got no poster | The poster that it drops still counted | The new poster gets that space | `recut_gets_the_space_of_its_earlier_poster` |
| `fcb.vs.bvb.hi.srt` had the language `bvb` | `hi` counted as a flag after any word with the shape of a language tag | Not after a word of three letters | `query_flag_and_extension_are_no_language` |

`goal.eng.hi.srt` therefore counts as Hindi, as in 0.5.0. `LANGUAGE=FILE` states the language of such a name.
