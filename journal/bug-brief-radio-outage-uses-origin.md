# A radio outage of 0.3 s sends a cell's top-up to the origin

State: open

An independent model tester (clients) restarted the radio of 20 phones 4 s after a publication. The origin sent 5.4 copies instead of 1.5, and the top-up needed over 30 s instead of 8 s. 0.3.0 does the same.

**Cause.** At `RadioEvent::Cell(None)` the phone discards its collections and starts a download, which the link's return does not cancel.

**Left to try.** No fix has been tried. The link could count as present for a grace period.

**Test.** `brief_radio_outage_starts_no_download` in xorcast-phone-core is expected to fail.
