# Faults of offline downloads and of URLs around a takedown

State: fixed

A model tester found the first three while trying to break [the rule for serving](../serving-rule.md), the third only by reading. The fourth is from reading too.

| Fault | Cause | Fix |
| --- | --- | --- |
| An offline download completed 21 to 25 s after a takedown that the phone knew, while one origin reached no replica | The phone left the refusal to the origins, and tried the isolated one after the other's 404 | A takedown in its own listing ends the download |
| A completed play of `xorcast phone` lost its URL 30 s later if the clip had been taken down | The console holds no handle of a completed play, and a takedown ended its pin | A play's pin lasts through a takedown, like that of a page's stream |
| Overlapping reads could keep a released, taken-down version readable | An open read shared the request with the app, and so counted as its hold | Only the app's values count. The open read still completes |
| An offline download ended if the origins restarted while no replica ran | An origin stored no phase and no catalog | It stores both. After 3 s without a majority, they apply to offline plays alone, up to `max_offline_age_s` |

**No fault.** On a phone that is cut off, a URL of `xorcast phone` stays readable after a takedown. That phone cannot tell a takedown from an outage, and [asking a majority stopped players](pin-check-stops-players.md). The URL is the app's hold until its `DELETE`, like a `Clip` of the library, and the manual now says so.

**Cost.** An origin writes its catalog after each change, and every 10 minutes. If it restarts without a majority, it can serve an offline play of a clip that was taken down during its downtime or the 5 s before, as an origin that is cut off can. A phone that knows of the takedown ends that play.

**Tests.** `phone::takedowns` in the system tests, and `completed_play_of_the_console_outlasts_a_takedown_until_its_release_but_a_request_does_not` in xorcast-phone.
