# A filling phone did not replace a damaged poster

State: fixed

An independent model tester (clients) zeroed a stored poster, as a power loss can, restarted the phone and let it fill. Offline, `/posters/{id}` then answered 503.

**Cause.** `CatalogStore::has_poster` compared only the length, so only an online read by the app repaired the file.

**Fix.** The fill checks each poster's hash once after a start, and again after a failed read. The replacement needs no further quota.

**Cost.** A filling phone reads its posters once per start.

**Test.** The system test `fill_replaces_a_damaged_poster_of_the_right_length_within_a_full_quota` failed without the fix.
