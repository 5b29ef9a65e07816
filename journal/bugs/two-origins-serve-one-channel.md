# After an origin's return, two origins served one Wi-Fi channel

State: fixed

A model tester paused the origin of two full channels for 3 s. Up to 12 of 58 accepted requests were late, and the channels' measured rate fell to a third.

**Cause.** When the channel's origin answered again, only new fetches returned to it. Both origins then sent at the channel's full rate, and each took the other for foreign traffic.

**Fix.** The open fetches move back too, as when the phone roams. A fetch that an origin has rejected stays, because the rejection can concern only its clip.
In three venues of the tester's script, none of 219 requests was late, and the slowest took 14.8 s. [A stall of the channel](channel-stall-makes-requests-late.md) has a further cause.

**Test.** `fetches::open_fetch_returns_to_the_origin_of_its_channel` in xorcast-phone-core.
