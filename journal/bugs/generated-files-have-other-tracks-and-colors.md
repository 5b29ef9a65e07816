# Generated files had other tracks and colors than their video

State: fixed

Model testers got a silent low rendition from a master whose second audio track was the enabled one, and a poster with the green (48, 180, 42) for (39, 160, 44). HDR posters were washed out, and a video track that ended before 1 s gave no poster.

**Cause.** ffmpeg took the first tracks, and wrote the video's YUV values to a JPEG, which always means BT.601. A low rendition of an untagged HD video was small enough for players to assume BT.601 too.

**Fix.** ffprobe lists the tracks, and the first default one of each kind is used. A poster is converted to sRGB, with tone mapping for HDR. A low rendition states the colors that a player assumes for its original.

**Cost.** One ffprobe process per generated file. Generation needs ffprobe, and an HDR or wide-gamut poster needs the filter zscale; otherwise there is a warning.

**Limit.** A low rendition of an HDR video stays HDR, in 8 bits.

**Test.** `operations::generated_files::generated_files_have_the_default_tracks_and_their_colors`. It fails on 0.5.0. 23 further kinds of video, among them rotated, anamorphic, RGB, full-range and HLG ones, all got both files.
