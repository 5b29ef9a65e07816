# Other phones' posters take a Wi-Fi channel from accepted requests

State: open

A model tester published 24 highlights with posters of 47 kB in a match. Twenty phones on a channel of 12 Mbit/s loaded them for 21 s, and up to three accepted requests of other phones took up to 30 s.

**Cause.** Posters and subtitles come from the replicas, which neither pace nor book a channel. They yield only to the requests of their own phone.

**Left to try.** Give each phone's posters its part of the fills' half of its channel, or send them through the channel's origin.

**Test.** `fetches::posters_take_only_a_part_of_a_shared_channel` in xorcast-phone-core is expected to fail.
