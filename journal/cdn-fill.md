# Filling through a CDN

**Problem.** 40,000 phones take 1.5 GB each: 60 TB from the origins. The 40 cells have the same 1,000 roles, so only 1.5 TB is distinct. A proxy got no
hits: responses were `private`, needed a token, and their URLs depended on the quota and the resume point.

## Objects

The last four rows are arithmetic. The mean pair of clip and role has 37 pieces, and most have about 11.

| Object | Origin egress | Requests per phone | |
| --- | --- | --- | --- |
| **8 consecutive positions of a role's list** | 1.6 TB, measured below | 2,900 | Chosen |
| 16 positions | 1.85 TB | 1,700 | Too near the target for a second location or an eviction |
| A role's whole list, read by `Range` | 1.5 TB with exact ranges | 600 | The object has 150 MB or more, of which a phone needs 2.5. A cache fetches whole objects or slices of megabytes |
| Exactly the phone's prefix | 1.5 TB for equal quotas | 1,400 | Each further quota adds most of that again |
| One piece | 0.27 TB | 22,300 | 890 million billed requests, and 9 Mbit/s per connection at a round trip of 60 ms |

The path lists the piece indexes, so the origin still knows nothing of placement. It also names the signing key; otherwise a cache would serve unverifiable objects after a rotation.

## Authorization

| Option | |
| --- | --- |
| In the path or the query | It enters the default cache key, and each expiry empties the cache |
| nginx's `secure_link` | MD5, and a secret at the CDN that a key rotation would break silently |
| `no-cache`, with a revalidation per request | Standard, but nginx then stores nothing |
| **A header that the origin's key signs, which the cache checks by a subrequest** | No secret. All phones get the same value within a minute, so the check is cached too |

The origin reads the catalog after each request for authorizations, at most five times a second. Its usual copy is up to 5 s old, and would authorize a clip after its takedown.

## Measurement

nginx 1.22 with the shipped file; the reference catalog and forecast at scale 50; three roles in each of 40 cells, so 120 phone processes.

The cache answered 328,655 of 337,080 requests, or 97.5%: only the first cell misses. Its misses were 93.3 MB for the 83.6 MB that one cell took through it. Of that excess, 3% is headers,
which are 0.06% at full size, and 8.3% is the unneeded ends of objects. For the venue, that extrapolates to 1.083 times 1.5 TB: **1.6 TB**.

`scripts/measure-data-path cdn` repeats this with four cells. It leaves the headers in, and gives 1.72 TB.

That run also took 6.4% of the bytes from the origin directly, without a warning. A clip that was named twice in a request for authorizations lost its
entry. All tests had passed, because none had several clips.

**Not measured.** A commercial CDN, a cache that evicts, and the fill's rate over a real round trip. A phone has one object in flight.
