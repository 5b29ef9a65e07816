# A pin outlasted a takedown that a publication followed

State: fixed

Found by an independent model tester. A clip was taken down and its ID published again. A phone that had read its listed URL kept serving the taken-down version
there.

## Cause

The phone recognized a takedown only by the clip's absence from its listing. If it missed that listing, it saw a replacement, which a pin outlasts.

## Fix

The catalog stores each clip's last taken-down version, and the listing carries it. A pin of that version or an earlier one ends.

## Cost

About one byte per listed clip. The phone's stored listing has format version 2, and version 1 is converted at the start.

## Test

`phone::current_version::pin_outlasts_a_replacement_but_no_takedown_that_a_publication_follows`, which timed out without the fix.
