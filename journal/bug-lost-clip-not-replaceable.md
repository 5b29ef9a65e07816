# A clip whose only origin is down cannot be replaced by a smaller piped file

State: open

An independent model tester (catalog) found it on real processes. While a clip's only origin is down, a smaller piped MKV file cannot replace it.

**Cause.** A regression of f68723e: `is_clip_lost` needs every origin's answer. The error names a workaround.

**Attempts.** None, for lack of time.

**Test.** None in the repository.
