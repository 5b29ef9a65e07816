# Every offline play repeated a hung CDN's timeout

State: fixed

A model reviewer found it by reading. With a hung CDN and healthy origins, each play of an uncached clip started 10 or 30 s late.

**Cause.** The backoff was part of the client, and each play created one.

**Fix.** A phone's offline plays share one backoff, which a change of the network or the configuration resets. Plays that fail together double it once.
Fills keep their own: refusals of offline plays during a match would otherwise keep the next fill off the CDN.

**Test.** `offline_plays_share_the_backoff_after_a_cdn_has_hung` in xorcast-origin.

**Cost.** After a CDN's recovery, plays can use the origins for up to 5 minutes.
