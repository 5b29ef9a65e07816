# One `DELETE` released the pins of other streams

State: fixed

Found by reading. A page that left a clip ended the download of another stream of the same version, if the gateway had taken over that stream's pin.

## Cause

All streams of a version had one URL and one pin, and a `DELETE` of any URL of the version released every pin.

## Fix

Each response of `/streams/{id}` has a URL and a pin of its own. A `DELETE` of a listed URL releases no stream.

## Test

`older_streams_of_a_page_end_and_stay_pinned_until_deleted` in `xorcast-phone/tests/gateway`, which failed without the fix.
