# An open stream lost its repaired copy, and was cut short after a takedown

State: fixed

An independent model tester (downloads) kept a response of `/streams/{id}` open and changed one sector of the completed 6 MB file. A read of the stream's URL downloaded a new copy and returned the right bytes.
After a takedown, the next read ended at 2,949,120 bytes, although a stream pins its version through a takedown. No byte was wrong.

**Cause.** The pin of an open response was not among those that `Pins::replace_data` moves to a new copy. The new copy was dropped after its download, and after the takedown no request could replace the damaged one.

**Fix.** An open response registers its pin with `Pins`, and also holds the latest replacement. It keeps its first copy, because the replacement's download can fail.
When the gateway ends the response for a newer one, the pin that it takes over has the replacement, unless that has failed.

**Cost.** After a replacement, an open response holds two copies of its clip.

**Test.** `open_stream_holds_the_copy_that_has_replaced_its_damaged_one` failed without the fix.
