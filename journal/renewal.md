# Requests that outlast their acceptance

## Problem

An origin honors an acceptance for an hour after its deadline, and only under a trusted key. A phone that woke later, or after `keys retire`, ended
the request with an error, which made "never dropped after acceptance" conditional.

## Options

Only the chosen one was built.

| Option | Why, or why not |
| --- | --- |
| No expiry at the origin | The origin's account of used amounts would grow without bound, and a retired key would still fail |
| A new request by the phone | It can be refused, and gets the current version, while the player already has bytes of the pinned one |
| Keep abandoned requests in the replicated state | Every crashed phone would leave one for good, and `keys retire` waits for open requests |
| Renew whatever an authenticated phone presents | Any phone could then fetch a clip that was taken down, or avoid admission |
| **The planner signs the acceptance again, if a current or retired key has signed it** | No stored type changes but an optional list of public keys in `cluster.toml` |

A renewal has a full deadline, and passes the check of a suspended request, so it is postponed if it would delay others. If the catalog has purged the
version, the phone fetches it from an origin by itself.

The cost: whoever has a retired private key *and* a valid phone token can obtain acceptances. Revoking that token ends it.

## A phone that missed a whole rotation

It trusts no server, and no server accepts its token. Renewing that token automatically would undo the retirement. Its accepted requests therefore stay
open until the app calls `update_credentials`; restarting the phone, the former remedy, ends them. Only a revocation still ends a request.
