# Dashboard

The live page and the report need the same charts, with no external assets, behind authentication.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Charts | JavaScript in the browser: a second language with its own linter and type checker | SVG from Rust; the page reloads every 2 s. The cost is that a reload closes a tooltip |
| Token | In the URL, which browsers and logs keep; a cookie, which needs a login form | HTTP Basic on the one read-only path |
| Certificate | Asking users to trust the cluster's authority; plain HTTP on replicas | `xorcast dashboard`, a loopback proxy that also fails over |
| Venue-wide figures | Counters in the log, which stop without a majority | Every replica samples all processes each second |

In one demo, the live page and the checker agreed on 75 of 75 requests served and an origin share of 3.6%. The same page
showed 13 requests still open in the log several seconds after the last completion. A second run did not reproduce it.
The likely cause was that a batch of closes was proposed only once; it is now repeated until it commits.
