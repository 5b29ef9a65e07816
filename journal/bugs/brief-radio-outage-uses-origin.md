# A radio outage of 0.3 s sent a cell's top-up to the origin

State: fixed

An independent model tester (clients) restarted the radio of 20 phones 4 s after a publication. The origin sent 5.4 copies instead of 1.5, and the top-up needed over 30 s instead of 8 s. 0.3.0 does the same.

**Cause.** At `RadioEvent::Cell(None)` the phone discarded its collections and started a download, which the link's return did not cancel.
A phone that returned before the sharers could also get `UseOrigin`, which lasts until the next assignment.

**Fix.** For 10 s after the loss of its link, a phone keeps its collections, starts no download, and answers `UseOrigin` by repeating its demand after 1 s. It withdraws the demand while it has
no link, so that the planner does not suspect its relays. Further losses do not extend the period, so an unstable link cannot prevent a fill.

On 20 real phones, a restart after 4 s cost 4.0 copies before and 1.52 afterwards, as without a fault. One after 6 s cost 1.58.

**Cost.** After a lasting outage, the download starts 10 s later.

**Tests** in xorcast-phone-core: `brief_radio_outage_starts_no_download` and the three after it.
