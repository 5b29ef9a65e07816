# Timeouts made phones leave a healthy CDN

State: fixed

Model testers found the first two on real processes, and the third by reading.

| Trigger | Cause | Fix |
| --- | --- | --- |
| One of two origins hangs. The other sent 30 MB directly to phones | nginx waited 60 s on a kept connection, and a phone 30 s | `proxy_read_timeout 8s`, so that a hung permission and a hung object fit |
| An object takes over 5 s from a slow origin. 5 objects were sent 28 times, and all 32 phones left | nginx's cache lock ends after 5 s, and then every waiter goes to the origin | The lock lasts 2 minutes |
| The phone pauses its fill for a play | The pauses counted against the object's 30 s | They do not count |

**Tests.** `cdn::phones_fill_through_nginx_and_from_the_origin_when_it_lies_or_stops` has hung origins, and `pause_does_not_count_against_a_timeout` the pauses.
Only the tester's script covers the cache lock.
