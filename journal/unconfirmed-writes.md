# Why a write can be in effect without its confirmation

**Problem.** A review listed two limits of [confirmed writes](../docs/operator.md#confirmed-writes) as bugs. Both remain, for the reasons below. Nothing was built for them.

## A write that is not confirmed within 2 s can be lost

It has been committed by a majority, while a replica and every archive are down or slow. Two of three replicas then have it. If the power fails, one of them stays down, and the other returns on an old disk, nobody who answers has it.
No rule can keep it in that case and also start, so the choice is only what the client hears.

| Option | Result |
| --- | --- |
| Apply the write only once it is confirmed | No takedown or revocation takes effect while one replica and the origins are down. Admissions behind it in the log wait too |
| Answer with an error after 2 s | The write is committed and cannot be taken back, so the error would be false |
| Never answer | The client cannot tell this from a write that has not taken effect |
| Answer that it is in effect, but unconfirmed | Chosen. It is true, and a phone reports again after a loss |

With current disks, a power failure loses no such write, because a majority has synced it. A restore keeps it if [a replica's directory survives](bugs/restore-loses-confirmed-placement.md).

## A shared disk and an absent replica leave no tolerance

A confirmed write has three copies: two replicas and an archive. One replica is absent, and one lost disk holds the other two. Tolerating that needs a fourth copy, that is, all three replicas or two archives for every confirmation.
No write would then be confirmed while a host with a replica and an origin is down, which is the common fault in that layout. The remedies are separate disks, or five replicas.
