# Finding a dead replica through a proxy

**Problem.** A load balancer acknowledges packets for a dead server, so [TCP's timeouts found nothing](bugs/proxy-hides-dead-replica.md). The kernel of a hung replica does the same.

| Option | Verdict |
| --- | --- |
| Short keepalive timers in the generated nginx file | nginx has no timers for upstream sockets, and it would not help an HTTP proxy. Not built |
| Test only the connections that do not go to a server's own address | A phone whose two replicas hang would still connect to no third one. Not built |
| The resumption's test: open a second connection, and keep the first until that answers | The dead replica would still count as connected, and the catalog would keep asking it. Not built |
| **An `Echo`, and the end of the connection after 12 s without any byte** | Replicas of 0.5.0 already answer it |

- **No timer of its own.** The poll of the clock, every 2 s, advances the timeouts. A suspension counts as one poll, so a resumed app reads its replies before it closes anything.
- **The timeout doubles**, up to 96 s, and returns after 5 minutes. Otherwise a replica that needs 12 s to read a connection would get a handshake from every phone, again and again.
  Resetting it at the first quick reply was my first idea, but the echo after a handshake is nearly always quick.

| The tester's scripts, one run each | 0.5.0 through nginx | 0.5.0 directly | With echoes, through nginx |
| --- | --- | --- | --- |
| Refusals after both replicas of a cell's phones lose power | 979 s | 31 s | 20 s |
| Idle phones store a clip after a power failure of all replicas | Not in 200 s | 40 s | 38 s |

## When a phone probes

At first, an echo followed each handshake, each periodic `Status`, and each message whose reply was missing at a poll. Arithmetic gave 900 echoes a second on a replica with 20 cells; 100,000 real phones sent 1,945.
Most messages have no reply, and a report's acknowledgment is often under way at a poll. Now a connection gets only what its other traffic has not shown. The *period* is 10 s times the replicas per phone.

| Message | When | What it shows |
| --- | --- | --- |
| `Status` | Nothing was sent to the planner, or no `Status` to a standby, for a period. Also to the most silent replica, if that holds for all of them for 10 s | To the replica, that the app runs. To the phone, a connection that the replica has closed |
| `Echo` | No byte has arrived on the connection for a period | A dead replica, after at most a period and 12 s, as before |
| `Echo` | A message that needs a reply, or a `CheckConnection`, has had none for a whole poll. The timeout is that much shorter | The same 12 to 14 s as before |
| `Echo` after a handshake | It is the first measurement of the round trip, or has raised it. Also once a period while that is 200 ms above the venue's | [A slow handshake](bugs/slow-handshake-refuses-forever.md) |

Outside a match and without a radio link or a subscriber, there are no periodic messages, and any message without a reply causes an echo, as before.

**Cost.** A message without a reply, such as a `Close`, no longer causes a test of its own. The longest time to find a dead connection is unchanged.

| Rejected | Why |
| --- | --- |
| A standby gets an echo only after 60 s, or while the planner's is unanswered | It was built, and saves about 4 messages per request by arithmetic, but only 2 packets. A standby that died alone behind a proxy was found after 72 s instead of 32 s |
| The planner's datagrams count as received bytes | It would save a sharer's echoes, about 2 messages per request by arithmetic. A failure of that one connection alone would then last 72 s |
| A standby's `Status` every 60 s | A standby would keep the connections of suspended apps for 67 s instead of 27 s, and it is short of files |
| One message instead of `Status` and `Echo` | They share one packet already. It needs a capability, because a planner counts no echo when it tests whether it is isolated |

[lease-messages.md](lease-messages.md) has the counts, and [idle-phone-cost.md](idle-phone-cost.md) the phones' CPU time.
