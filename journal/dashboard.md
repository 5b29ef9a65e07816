# Dashboard and live totals

## Who counts a request

The planners counted requests in memory, and every replica added up samples of those counters. With the demo's radio
stopped during halftime, the page ended at 47 served and 10 late, and the checker at 42 and 15. The causes:

- A planner measured lateness against its own deadline, which a resumption postpones. Waits of 69 s were on time.
- A request counted only when its `Close` reached a planner that still knew it. Open late requests, completions from the
  origin without a planner, and refusals by the phone itself were missing.
- A replica's restart lost its counters.

| Option | Result |
| --- | --- |
| Keep the original deadline in the acceptance, and commit the planners' counters | Rejected on paper. It still misses whatever happens without a planner, and counts a request twice if two planners admit it |
| Add the outcome to `CloseRequests`, and count when the open request is removed | Rejected on paper. Exact for accepted requests until they expire, 10 to 20 s after the deadline; nothing for refusals |
| The phone reports each stage until a majority has recorded it; keyed hashes discard duplicates | Chosen |

The same demo with the radio stopped for 45 s: the page and the checker both ended at 48 served, 18 late and 9 refused,
with a median startup of 7.9 s against 7.82 s. The costs are two messages and two answers per request, up to five log
entries a second per replica, and totals that stand still without a majority. The first design had rejected counters in the
log for that last reason; an alert now says so, and the totals catch up. A phone can report invented requests, at most 32 per batch.

Refusals end at once and paced requests after 18 s, so the shares are too low while a burst builds up. Counting open
requests as played would remove that, but a crashed phone's request would then count as played for ever.

## A dead bus

The planner's rate estimate changes only when a sender reports, so a stopped radio still "carried 8 Mbit/s". The
controller now counts sampled orders without a confirmation. The first rule required such orders to span 2 s, and did not
fire in the demo. The rule now requires six orders of which the first is 2 s old, and fired.

## The page

| Question | Rejected | Chosen |
| --- | --- | --- |
| Charts | Drawn in the browser | SVG from Rust, which the report shares |
| Updates | A reload every 2 s, without a script. It closed the tooltips and lost the keyboard's focus, and a failed reload replaced the figures with the browser's error page | A script of 100 lines that replaces the content, allowed by its hash |
| Chart text on a phone | 12 units in a chart 520 wide: 7 px on a screen of 360 px | 14 units in a chart 400 wide: 11 px |
| Token | In the URL, which browsers and logs keep; a cookie, which needs a login form | HTTP Basic on the one read-only path |
| Certificate | Asking users to trust the cluster's authority; plain HTTP on replicas | `xorcast dashboard`, a loopback proxy that also fails over |

## Updating the page in place

The script replaced the whole page every 2 s, and then restored the focus, the scroll positions and the open rows. Each
further kind of state needed its own rule: a selection was lost, and the rule that protected a click paused the updates,
so a held button showed "The server does not answer". The script now patches the nodes that differ, and moves the others
past the one in use. No library was taken, because the page has no external assets and needs its own rule for open rows.

| For an open row | Result |
| --- | --- |
| Scroll the table to follow the row | Rejected on paper: impossible when the row moves to the first or last position |
| Freeze the table's order | Rejected on paper: a row that was left open would hide a new worst cell |
| The row keeps its index, and the others are sorted around it | Chosen |

Sticky alerts with their remedies would cover a phone's screen, so only a bar of three summaries follows the reader.

## Editing in a browser

`xorcast dashboard` loads the operator's token by default, and its URL was documented as read-only.

| Who authorizes an edit | Result |
| --- | --- |
| The proxy's own token, with a CSRF token in the page | Rejected on paper: a URL that had been handed to a wall display would take down clips |
| The Basic password or a cookie on a replica | Rejected on paper: a browser attaches both to other sites' requests, so every write would need a second check |
| The page calls `/v1` and an origin directly | Rejected on paper: origins would need CORS, and the browser would have to trust each origin's certificate |
| The reader enters a token, which the script sends as a bearer token to routes below the page | Chosen. The routes are API clients without authority, so the proxy and the replicas share them, with their failover |

An upload is streamed to an origin, not stored on the way. An origin that fails in the middle therefore costs a repetition by the
reader. A check precedes each upload, for the ID, the title, the size, the token and a replacement.

At first the page left the separate files of an HLS video from release 0.2.0 in the catalog, because its routes were in the API's crate, below the editor's.
They moved to the editor's crate, and share the takedown of `clip take-down`. An origin's route for it was rejected on paper: a takedown must work without origins.

## A match's figures

The viewer counts are dropped beyond 200,000 clip records, which is 20 matches of a full catalog, so the figures have a list of their
own. Keeping each cell's counts, with three histograms each, was rejected on paper: megabytes per match with 1,000 cells. A match keeps
the venue's totals, 10 clips and 10 cells. Matches that ended under 0.4.0 have no figures.

## 1,000 cells

Three replicas with 1,000 cells, six phones, and Chromium at 1,400 px, all on three cores of a busy machine; one run each.

| Live page | Size | Chromium's main thread per update |
| --- | --- | --- |
| Every cell's row and details | 1,049 kB | 203 ms |
| The 50 worst cells and a search | 259 kB | 67 ms |

Most of the rest is the bowl. Only 20 channels are listed, and a rendered page with 1,000 cells and 1,000 channels has 251 kB.
The navigation's height exposed that an open row could move by 1 px at an update: lines were 19.6 px high, and scroll positions are
integers. Line heights are now whole pixels.

## The fan page's sharing switch

The gateway could not change the consent, and apps hand its URLs to players. A bridge from the web view to the app would need code for each platform, so
`POST /consent` exists, but only after `allow_web_consent()`. The page polls `/status` each second while it is visible: a second event
stream would take one of the browser's six connections for good.
