# `xorcast.m3u8` returned video bytes, or an unplayable playlist

State: fixed

Independent model testers (phone, editor) got the whole transport stream with status 200 for the playlist of a version that the listing lacked: just after a replacement,
or pinned through a takedown. The playlist of an M2TS file did not play in Chromium.

## Cause

The playlist took its size and duration from the listing, and without them the route fell through to "any name is the clip". Its ranges assumed packets of 188 bytes.
The test for M2TS found a third fault: an arrival time with the value of a sync byte misaligned the editor's parser, and the clip got no duration.

## Fix

The playlist comes from the version that the URL holds, whose manifest has the duration. A clip without a playlist answers 404. For M2TS, the playlist names `xorcast.ts`,
which the gateway serves as the packets without their prefixes; the clip keeps the editor's bytes. The parser skips prefixes by position.

## Cost

The playlist waits for the clip's first bytes, which tell the two forms apart, and at a listed URL its read is the admission. A player needs both next anyway.

## Tests

Both tests of `editor::media::transport_streams`. Without the fix, one got video bytes as the playlist, and the other no duration. The three reproductions exit with 0, with and
without their triggers.
