# The list of revocations was always sent whole, and a long one was never returned

State: fixed

A model reviewer found it by reading. Every origin fetched all revoked IDs from every replica five times a second: at 20,000 IDs, 10 MB/s between three replicas and two origins. Origins and radios polled whole lists too.
After a restore, an origin returned its whole list in one request, which always got status 413 above about 123,000 IDs. The replicas then kept accepting those tokens.

**Fix.** Each process keeps the IDs in the order in which it has learned of them. A response has a cursor, and the next one only the IDs after it. A server of 0.5.0 sends no cursor and gets or gives the whole list.
An origin returns only the IDs that the newest replica has not listed, 20,000 at a time, and logs a failure as a warning.

Omitting the list while its length is unchanged would have been simpler, but would send all of it after each revocation of a burst. A position in the replicated state would have needed a new command level.

**Test.** `operations::restores::returning_origin_gives_back_a_long_list_of_revocations_and_polls_omit_the_known_ones` (system), and `cursor_skips_the_known_ids_only_of_its_own_log` in `xorcast-cluster`.

**Cost.** By estimate, a replica needs about 25 bytes more per ID, and an origin about 15 per ID and replica. The list itself still grows for good, by three IDs per erasure.
