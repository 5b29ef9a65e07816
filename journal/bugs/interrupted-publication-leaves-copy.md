# An interrupted publication left its copy of the clip

State: fixed

A model tester pressed Ctrl-C during the download of a URL, and found 39 of 40 MB in `$TMPDIR`. A killed origin left a request's body there.

**Cause.** Only destructors deleted the files.

**Fix.** The editor's temporary files have no directory entry. A signal handler would not cover SIGKILL, and a sweep at the next start would keep an embargoed master until then.

**Cost.** One descriptor per temporary file, [up to half of the limit](regressions-of-publishing-fixes.md), and the editor needs `/proc`.

**Limit.** A complete copy gets its name from a symbolic link. A kill leaves that link and its directory, without any content.

**Test.** `operations::generated_files::killed_publication_leaves_no_copy`. It fails on 0.5.0.
