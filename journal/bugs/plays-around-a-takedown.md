# Remaining faults of offline downloads and of URLs around a takedown

State: open

A model tester found the first three while trying to break [the rule for serving](../serving-rule.md), the third only by reading. The others are from reading too.

| Fault | Cause |
| --- | --- |
| An offline download completed 21 to 25 s after a takedown that the phone knew, while one origin reached no replica. 0.5.0 does the same | The phone leaves the refusal to the origins, and tries the isolated one after the other's 404 |
| A completed play of `xorcast phone` loses its URL 30 s later if the clip has been taken down | The console holds no handle of a completed play |
| Overlapping reads can keep a released, taken-down version readable | An open read counts as held by the app |
| An offline download ends if the origins restart while no replica runs | An origin stores no phase |
| On a phone that is cut off, a URL of `xorcast phone` stays readable after a takedown | The console's pin counts as the app's hold until a known takedown |

**Test.** None yet.
