# An HLS video as one clip

## The problem

Release 0.2.0 published each file of an HLS directory as a clip. In the loaded demo a video of 24 s started after 19 s, because
each segment was an admission without playback times. Two directories both had `index` and `index0`, so the second replaced
the first. A takedown left the segments, and the URLs that the API returned could not resolve the segments' relative URLs.

## The form of the clip

Only the last option was built; the others were rejected on paper.

| Option | Why not |
| --- | --- |
| Remux to MP4 | Needs a muxer for MPEG-TS, cannot handle encrypted segments, and breaks apps that use an HLS player |
| One playlist with byte ranges into one file | Rewrites every playlist, and gives mixed segments, keys and subtitles one media type |
| The file table in the manifest or the listing | Changes the signed manifest, the Raft store and the phone's catalog |
| An archive with its index first (chosen) | Nothing between the editor and the gateway changes, and the index is verified like any byte |

The archive has the playlist's media type, which is what an app needs to choose a player. A stored lone playlist has the same
type; the gateway tells them apart by the first bytes, and the catalog by the duration.

The URL must exist before the download, so the main playlist has a fixed second name. `index.m3u8` would not do: it is a
common name of a media playlist beside `master.m3u8`. `/clips/{id}` redirects to the pinned URL, because each file would
otherwise be an admission, possibly of another version.

A URI that leaves the playlist's directory is an error. A playlist could otherwise make the editor publish a file that nobody named.

## The ID

The playlist's name would have kept `/clips/index.m3u8`, but nearly every packager writes `index` or `master`, so the
second directory would have had to be refused. The directory's name is what an editor calls the video. Other files in such a
directory are skipped with a warning: as clips, `source.mp4` or `poster.jpg` would collide in the same way.

## Large batches

600 clips with low renditions and posters of 45 kB exceeded the request limit of 64 MiB, since JSON needs about 115 bytes per
stripe hash. A denser encoding would have moved the limit, but 10,000 such clips need about 150 MB of hashes in any encoding. The editor now
uploads everything, and commits in as few requests as fit. The price is that such a batch is not atomic; the error states
the progress, and repeating the command completes it. Staging in the replicated state would restore atomicity, and was not built.
The 600 clips of 2.7 MB, all links to one file, took under 10 s.

Each clip's original, low rendition, poster, title and weight are in one commit, so an interruption leaves it wholly old or wholly new.
A system test revokes the editor's token between two commits to show that.

## The start in Chromium

Videos with files of 4 s often started late. The readable ranges showed why: the first file arrived after 0.3 to 0.5 s, and Chromium began
0.1 s after the *second*, which was due after 3.2 s. The first guess was a seek to MPEG-TS's initial timestamp, but CMAF waits alike. Both
files are now in the stream's first segment, which delays ffmpeg by the second file's transfer. Loaded demo, start in seconds:

| Files | 15 MB, before | 15 MB, after | 40 MB, before | 40 MB, after |
| --- | --- | --- | --- | --- |
| 2 s | 0.4, 1.0 | 0.4 | 1.0, 1.1 | 0.5 |
| 4 s | 1.9, 3.0 | 0.5 | 3.2, 3.5 | 0.8 |
| 6 s | 1.7, 1.9 | 0.6 to 0.7 | 3.2, 3.4 | 1.1 |

## `/clips/index.m3u8`

Under 0.2.0, `publish goal/` played at that URL. Naming the first directory `index` and later ones by their directories would make IDs depend
on the order of publication. Serving the newest HLS video would repeat the old overwriting. The gateway instead resolves a generic playlist
name that is no clip to the catalog's only HLS video, and answers 404 once there are several.
