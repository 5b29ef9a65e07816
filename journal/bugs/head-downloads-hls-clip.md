# `HEAD` for a segment downloaded the whole HLS clip

State: fixed

An independent model tester (phone) sent `HEAD` for `index0.ts` of a listed clip, and the origin sent the whole clip. `xorcast.ts` had the same fault.

## Cause

Only the main playlist was answered from the listing. For another file, the gateway requested and pinned the version to read its index.

## Fix

`HEAD` is answered from a version that the phone holds or is downloading. Otherwise the answer is 202 without a length, because only a download could tell
whether the file exists.

## Cost

A program that needs a segment's length before the first `GET` no longer gets it.

## Test

`editor::hls::head_for_a_segment_needs_no_admission`, which failed without the fix. The reproduction exits with 0, with and without its trigger.
