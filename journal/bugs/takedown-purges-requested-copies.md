# After a takedown or replacement, phones deleted a new clip while its requests were open

State: fixed

An independent model tester (core) published clips in a burst, had sharers watch them, and took them down. Their accepted requests took up to 31 s, without any fault.

**Cause.** Only an allocation kept a retired version from deletion, and a clip that is published in a burst has none. Admission had counted on the sharers' completed copies.

**Fix.** An assignment lists no version with an open request as retired. The next allocation waits for those requests, because it is what tells the phones to delete the version.
Allocating the version instead would have made phones download a clip that was taken down.

**Cost.** That allocation can be one deadline later, or more if a requester is suspended. Each assignment reads the open requests.

**Test.** `placement::unallocated_clip_that_is_taken_down_is_retired_when_its_requests_end` in xorcast-control failed without the fix. The tester's script passes.
