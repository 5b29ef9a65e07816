# One validation for every way of publishing

## The problem

Release 0.4.0 had three faults of one kind.

- **It guessed whether a file was complete.** It downloaded the current version to compare prefixes, hashed stripes against the manifest when the download
  failed, followed captions, and read the stuffing of an MPEG-TS file's last packet. Five bugs stayed open: one cut file passed, two kinds of complete file were refused with no
  override, and the downloads failed without an origin or waited for minutes in a match. Two tests of `xorcast-media` show why no guess can work: a complete file and a cut one can have equal bytes.
- **Only the command checked anything.** With `curl`, the first 100,000 bytes of an MP4 file replaced the complete version.
- **IDs were compared as bytes.** A recut whose name came from macOS (NFD) became a second clip, which survived the takedown of the first.

## Decision

**Facts, then rules.** `xorcast_media::inspect_file` returns a file's type, class of content, measured duration, and whether the container proves its end.
`xorcast_validation::ClipChange::validate` decides from those facts and the catalog. The command runs both before it uploads. An origin runs the first at each
upload, and refuses a damaged container. The replica that commits asks an origin for the facts, and runs the second.

A shorter file without a proven end needs `--allow-shorter`. Every format that is not checked has no proven end.

| Where the API gets its facts | Why, or why not |
| --- | --- |
| In the manifest | It changes a signed and stored type, and the encoding hash of every file |
| As a second signed object in the upload's response | A client that follows the manual of 0.4.0 does not pass it on, and stored files have none |
| The replica downloads the file | A download waits behind the cap, which was one of the bugs |
| **The replica asks an origin** | Chosen. No stored format changes, and the command uses the same call for the current version, so it downloads nothing either. The origin keeps each upload's facts in memory, and reads the file again after a restart. |

None of the other options was built. The costs: a replacement or a low rendition needs one origin to answer at the commit, and each upload is parsed once more.
A new clip without a low rendition needs no origin's facts, because a damaged file gets no manifest. An origin still takes a damaged file that is in the catalog, so that an upload can repair a clip of an earlier release.

**IDs keep their first spelling.** A write resolves an unknown ID to the known one with the same NFC form, and an exact ID always wins. Storing every new ID as NFC was
rejected: an app that asks for the decomposed name of its own file, as it could with 0.4.0, would get `UnknownClip`. Phones compare exactly, because their listing lacks the taken-down
IDs, which must never mean another clip. Two first publications of different spellings at two replicas conflict, because write revisions are kept by NFC form.

**Durations** count video and audio only. That removed the special cases for a caption that outlasts a cut Matroska file: its duration is now that of its frames.

## Wrong guesses

- With `--allow-type-change`, the first version did not ask for the stored facts. It then could not see that an image replaced an untyped MP4 file, and demanded `--allow-shorter` too.
- The API first reported a shorter file before a wrong `expected_version`, so the command did not check its files again after another editor's write.
- Two tests of streams replace a clip while its only origin is paused, and failed with a 503. Falling back to the types that the client states would let an outage change an answer, so
  the replacement waits. Only one with both overrides commits at once, and those tests now send them.

Two reproductions shorten a clip on purpose: one with an MPEG-TS recut, and the load generator with random files of random sizes. Their adapted copies add `--allow-shorter`, and nothing else.

## What remains

- A cut file that is not shorter than the current version, such as a preallocated copy of an unchecked format, gets only a warning.
- The checks of an HLS video's playlists and segments run only in the command, which alone builds archives. The API checks an archive's index. Those checks still read the
  stuffing of a segment, to excuse one that ends with a still picture.
- A clip that is published over HTTP still has no type or duration unless the client states them.
