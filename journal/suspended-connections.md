# Connections of suspended phones

## Problem

With `replicas_per_phone = 2`, 100,000 phones need 40,000 files on each of five replicas, against a limit of 20,000. The 45,000 that run need 18,000.
A suspended phone's kernel acknowledges keepalive probes, so its connections stayed open, and got every announcement.

## Design

Only a message shows that an app runs. A phone already sent a `Status` every 10 s to a random replica. It now takes its replicas in turn, so each knows when
the next one is due, and a running phone costs no further packet. An overdue phone gets one `Probe`, and `Disconnect` 5 s later: 27 s after its last message.

That does not cover the fill, when all phones can run. A replica at its limit therefore displaces phones, and they return on demand, or after 20 to 40 s in a live match.
Overdue phones go first, then those for which it is only the standby. By silence alone, a running phone 15 s after its `Status` would equal a suspended one.

A phone with an open request is never disconnected, because the planner releases the capacity of a requester that disconnects without notice.

## Options

None of the rejected ones was built.

| Option | Verdict |
| --- | --- |
| Only the app's notice | Most suspensions have none |
| A `Status` to every replica every 10 s | Finds a suspension 10 s sooner, for 1,800 more packets a second on each replica |
| The planner tells the standby of silent sharers | It knows within a second, but only of sharers, and only in a busy cell. A heartbeat names at most 64 phones |
| A standby connection only for requesters and sharers | Those are most running phones, and the takeover rules compare the replicas' phone counts |
| Closing without a message | A displaced phone would return within a second, and displace another one |

## Costs

A resumed app pays a handshake of three round trips before its first request. A phone that is displaced from its standby does not share after a takeover until it returns. The simulator does not model disconnections.

## 100,000 real phones

The first run had the delay of 20 to 40 s also in the placement phase. 99% of the phones were filled after 140 s, but the returning ones cost each replica a core,
and 1 to 10 phones in 1,000 [never finished](bugs/displacement-starves-distant-phones.md). Outside a match the delay is now 60 to 120 s, which has not been run at that size.

## The resulting rules, at commit f87b6740

A replica sends `Disconnect` and closes a connection in the cases below, unless the phone has an open request. The phone connects again at once when it resumes or needs the replica.

| Case | Otherwise the phone returns after |
| --- | --- |
| The app has sent `SetSuspended` | 10 minutes |
| It does not answer a `Probe` in 5 s. That follows a silence of 120 s, or in a live match of 2 s plus 10 s per replica of the phone | its suspension |
| The replica uses over 70% of its open files, and is only a standby for a phone that does not share | 10 minutes, or when it starts to share |
| It uses over 70% outside a live match, or the phone is silent | 60 to 90 s; 20 to 30 s in a live match |
| It uses over 95% in a live match. Phones for which it is a standby go first | 20 to 30 s |
