# A truncated FLV, WMV, Ogg, MXF or MPEG program stream can replace a complete one

State: open

Found with the [same bug for AVI](bug-truncated-avi-replaces.md). A test shows it for FLV, and the code treats the others alike.

**Cause.** These containers are opaque content, of which the probe checks nothing. Each needs its own check, and none has been tried.

**Test.** `avi::truncated_video_of_another_opaque_container_is_an_error` in xorcast-media is expected to fail.
