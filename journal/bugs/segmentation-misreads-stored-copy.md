# `clip segment` skipped HLS videos, and changed a low rendition's type

State: fixed

A model tester ran it after an upgrade from 0.4.0. An HLS video kept its segments without a message, and an MP3 low rendition became `application/octet-stream`.

**Cause.** The downloaded copy was probed as a plain file without a name. An archive has no read order, and MP3's short signature counts only with its extension.

**Fix.** The copy is probed with its stored type. An archive is unpacked and built again, and gets the resulting segments if its hash is the stored one.

**Cost.** An HLS video needs twice its size in `$TMPDIR`.

**Test.** `editor::given_content::segmentation_divides_an_hls_video_and_keeps_the_type_of_a_low_rendition`. It fails on 0.5.0.
