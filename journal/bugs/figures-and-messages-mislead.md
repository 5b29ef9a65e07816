# Figures and messages of the pages mislead

State: open

Model testers saw these in Chromium and in the metrics:

- The dashboard showed 0% played while 72% played, counted a frozen play as served, and blamed the phones for a catalog that exceeds the quotas.
- The match statistics count a viewer more than once, and count taps after the match's end.
- The editor's page and the fan page name a wrong state or cause after a replacement, a takedown, the venue's closing, an expired token or an outage.
- A venue without a radio is never ready for alerts.

**Test.** None yet.
