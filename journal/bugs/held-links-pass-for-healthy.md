# A follower that can send only pings passes for healthy

Status: open.

**Found by** the tester of the operator's tools, as a lead, and then shown on real processes with the fault `stallLive`.

**How it shows.** On four hosts, all that the only follower sends on its live and bulk lanes is held, while its control lane works. `status` says "Healthy", and `waves` gives out a member.
Writes then stop until that member is back, which took 15.1 s. `status` reports the outage once it has begun. The shard waits, and confirms nothing on too few disks.

**Cause.** A follower asks for its feed on the control lane, and gets it on a connection that its parent dialled, so it stays fresh. It needs its own live lane only to feed others, or to acknowledge entries as a member.
`status` and `waves` take a fresh copy on a sound disk for one that could replace a member. Nothing tries that lane before it is needed.

**No fix has been tried.** Reporting a lane's backlog, as is done for a [hung disk](hung-disk-passes-for-healthy.md), would not do, since such a follower has nothing to send.
It would have to probe the members on its live lane, and report those that do not answer. That adds connections to the members, and must not take a busy link for a broken one.

`TestStatusNamesAFollowerThatCanSendOnlyPings` shows it, and is expected to fail.
