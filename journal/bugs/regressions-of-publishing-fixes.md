# Five regressions of the fixes for writes and publications

State: fixed

A model tester found them while trying to break those fixes. 0.5.0 has none of them.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The dashboard's repeated change to `placement` got a 409, and left the venue closed | The first attempt's own closing counted as a later write | After that conflict, a keyed request repeats its closing, which only an earlier attempt of it can pass | `repeated_change_to_placement_continues_after_its_own_closing_but_not_after_a_later_phase` |
| Near the 40 MB of posters, a recut got no poster | The poster that it drops still counted | The new poster gets that space | `recut_gets_the_space_of_its_earlier_poster` |
| `fcb.vs.bvb.hi.srt` had the language `bvb` | `hi` counted as a flag after any word with the shape of a language tag | Not after a word of three letters | `query_flag_and_extension_are_no_language` |
| Under `ulimit -n 1024`, 1,050 videos could not be published | Each unnamed temporary file holds a descriptor until the commit | Files beyond half of the limit have a name instead, so a kill can leave those | `file_beyond_the_descriptor_limit_holds_no_descriptor_and_is_deleted` |
| `0030-05-31T18:00[UTC]` gave no embargo | A time with a zone in brackets skipped the check of the year | It has that check | `zone_in_brackets_overrides_the_option` |

That made `goal.eng.hi.srt` Hindi, as in 0.5.0. The ISO 639-2 codes of the languages in ISO 639-1 now turn `hi` into a flag too (`hi_is_a_flag_after_a_code_of_three_letters`). A team's code can be one, as in `ger.vs.eng.hi.srt`; `LANGUAGE=FILE` states the language of such a name.
