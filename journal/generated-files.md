# Generated files that show what the original shows

Model testers found that a low rendition could show [another video](bugs/low-rendition-of-overwritten-file.md), that generated files had [other tracks and colors](bugs/generated-files-have-other-tracks-and-colors.md),
and that a poster [outlasted its scene](bugs/generated-poster-outlasts-recut.md). Only the chosen options were built; the others were rejected by reasoning.

## What ffmpeg reads after the commit

| Option | Result |
| --- | --- |
| A private copy before the commit | It delays an urgent clip, and needs up to 2.2 GB in `$TMPDIR` for every local file |
| Always the origin's copy | Every publication downloads its clip again, also during a match |
| A warning if the file has changed | The clip lacks a low rendition that the editor could have made |
| **The file, and the origin's copy if it has changed** | No cost in the usual case. The change time also reveals a write that restores the modification time |

Files that are generated before the commit need nothing more: the upload's hash and the last check of the file follow them.

## Which poster is generated

| Option | Result |
| --- | --- |
| A flag in the publication and the state | Replicas of 0.5.0 refuse the unknown field, so the editor would have to know their level |
| ffmpeg's own comment in the JPEG file | An editor's still from ffmpeg has it too |
| **A comment segment before the end marker** | It passes through every release, backup and archive with the image |

The editor removes the mark from an image that it is given, so a downloaded poster that is chosen again stays. The mark has no effect below command level 2.

## Tracks and colors

ffmpeg's own selection prefers the most pixels and channels among equal tracks, where a player takes the first. Its filters cannot depend on a missing color tag either. So ffprobe reads both first.
