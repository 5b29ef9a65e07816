# One small poster displaced most of a small cache

State: fixed

The tutorial's tests expected "2 clips are on no phone", and on a loaded machine found all three placed.

## Cause

The first guess was wrong: the allocation does not depend on whether `clip update` follows the publication within a second.
Posters were reserved in steps of 1 MiB, so the tutorial's poster of 35 bytes left 151 kB of a quota of 1.2 MB. A phone that filled
before it had the listing stored all three clips, and kept them until its eviction. The documented output was this bug.

## Fix

A step is at most a 1,024th of the quota. Every order of events places all three clips, as the tutorials of the earlier releases say.

## Test

`quota::tests::small_poster_takes_at_most_a_thousandth_of_the_quota`, and the tutorials without an edited expectation.
