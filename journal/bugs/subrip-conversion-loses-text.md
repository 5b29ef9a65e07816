# Converted SubRip files lost text and cues

State: fixed

A model tester showed the result in Chromium: `In < 3 s` ended after `In`, cues with `-->` in their text or with short times were missing, and `{\an8}` was visible.

**Cause.** The conversion only replaced commas, and a player drops what it cannot parse.

**Fix.** Every timing line is parsed, and an unreadable one is an error with its line. Text is escaped, and lasts until the next cue. Bold, italic, underline and a position at the top remain. A WebVTT file gets its times checked and repaired too.

**Cost.** `<font>` is removed; WebVTT's players ignored it.

**Test.** `subtitles::conversion::tests`, and the fuzz target `subtitles`.
