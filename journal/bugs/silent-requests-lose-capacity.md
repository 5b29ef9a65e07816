# Suspended requests lost their capacity after 6 s, and took it from others on their return

State: fixed

An independent model tester (core) suspended the requesters of a full cell for 10 s, and let other phones request just before they returned.
26 suspended requests exceeded their bound by up to 3.4 s. With peering off, 11 requests that had never been suspended were late.

**Cause.** The planner forgot a silent request after 6 s, but took it back with its bound for up to 30 s.

**Fix.** For those 30 s it keeps the request's remaining work. A new request is accepted only if the bus and the whole origin could also finish that
work without a further fault, also in the time of two takeovers. A full reservation had been tried, and refused too much (bugs/suspended-request-postponed.md).

**Cost.** A full cell whose requesters crash silently refuses more for 30 s. A closed connection ends the reservation. Later fixes extended it to
[other cells](other-cell-takes-suspended-capacity.md), [takeovers](takeover-forgets-suspended-requests.md) and [faults](resumed-requests-spend-outage-reserve.md).

**Test.** `silent_requests_keep_their_capacity_for_a_brief_suspension` (xorcast-planner).
