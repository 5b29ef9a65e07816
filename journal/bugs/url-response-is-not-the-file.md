# `clip publish URL` published responses that were not the file

State: fixed

A model tester got a gzip stream, the JSON of a status 202, the first 30% of a video and the text `Found` published as clips. Others saw an HTML page named .mp4 published, `get.php?id=2` replace `get.php?id=1`, and a redirect's target get the presigned URL in `Referer`.

**Cause.** Only 4xx and 5xx were refused, only a replacement was compared with a type, an ID ignores the query, and the HTTP client sends `Referer` by default.

**Fix.** A response needs status 200, or 206 with the whole range. gzip is decoded within the clip's limit, and other codings are refused. A new clip that is named like media needs `--allow-type-change` if it is a document, and gets a warning if it has no known format. A URL that names no media file replaces no other file without `--id`. `Content-Disposition` is still ignored, because it would change the IDs that existing scripts get.

**Cost.** A script that replaces a clip from a URL without a media extension needs `--id`.

**Limit.** The API's publication of a manifest does not compare a new clip with its name.

**Test.** `remote_source::tests`, and two tests of `editor::given_content`, which fail on 0.5.0.
