# Times, languages and numbers were stored as other values

State: fixed

Two model testers found that `2030-05-31T18:00[America/New_York]` ended an embargo 6 hours early. A subtitle URL's query hid its language, `goal.en.sdh.srt` got `sdh`, and metadata had 985.6906946328696 for 985.6906946328695, and a rounded integer of 23 digits.

**Cause.** The parser of a local time ignores a zone. The language came from the text after the last slash and before the last period. serde_json's fast parser of floats can be wrong in the last bit, and its `Value` has integers of 64 bits.

**Fix.** A zone in brackets applies, and flags and queries are skipped. Floats are parsed exactly. Metadata is refused if a phone's `Value` would not be what it states: with a larger integer, serde_json's reserved key, or over 100 levels. A listing has the stored text verbatim.

**Cost.** `arbitrary_precision` would keep large integers, but changes `Value` in every app that links the library.

**Test.** `zone_in_brackets_overrides_the_option`, `query_flag_and_extension_are_no_language` and `clip_values::tests`.
