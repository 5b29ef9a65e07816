# A playlist without its extension was published alone, and its takedown removed other videos

State: fixed

An independent model tester (clients) published the HLS playlist `running-order.txt`. Its takedown removed the two videos that it listed. Another such text
replaced a video.

**Cause.** The extension decided whether segments were archived, but the leading bytes decided the type. The result looked like a playlist of 0.2.0, whose files
leave with it.

**Fix.** A valid HLS playlist is archived with its segments under any name. Another list of files without the extension is opaque.

**Cost.** In a directory, the files that such a playlist names are still clips of their own too. One that 0.3.0 has published cannot be told from a playlist of 0.2.0.

**Test.** `editor::media::integrity::playlist_without_its_extension_is_one_clip_with_its_segments`.
