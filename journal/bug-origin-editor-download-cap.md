# An editor's download is outside the cap

State: open

A model's reading of `get_clip` suspected it, and a test confirmed it. `GET /v1/clips/HASH` with an editor's token sends at the link's rate in any phase.
Phones cannot use the endpoint. In a match, `xorcast clip` uses it only to replace a clip that has no type with a file that is not a video.

No fix has been tried. Pacing it like a fill would make every origin without the lease refuse the download, and each handover abort it.

**Test.** `known_bugs::editor_download_in_a_match_stays_under_the_cap` in crates/xorcast-origin is expected to fail.
