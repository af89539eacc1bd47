# A follower that could send only pings passed for healthy

Status: fixed.

**Found by** the tester of the operator's tools, as a lead, and then shown on real processes with the fault `stallLive`.

**How it showed.** On four hosts, all that the only follower sent on its live and bulk lanes was held, while its control lane worked. `status` said "Healthy", and `waves` gave out a member.
Writes then stopped until that member was back, which took 15.1 s. The shard waited, and confirmed nothing on too few disks.

**Cause.** A follower asks for its feed on the control lane, and gets it on a connection that its parent dialled, so it stays fresh. It needs its own live lane only to feed others, or to acknowledge entries as a member.
`status` and `waves` took a fresh copy on a sound disk for one that could replace a member. Nothing tried that lane before it was needed.

**Fix.** From feature level 4, a node knocks once a second on its live lane to one peer that answers its pings, and that peer answers on the control lane. After a miss it tries a second peer too, so that one which reads no lane gets nobody else blamed.
Four misses in a row make `status` name the node, and `waves` then counts it as no reserve. Any answer ends that, however late, so a lane that is only busy is not named. No decision of the protocol depends on it.

| Option | Verdict |
|---|---|
| Report the lane's backlog, as for a [hung disk](hung-disk-passes-for-healthy.md) | Not built. Such a follower has nothing to send, and a proxy that holds frames leaves no backlog. |
| Knock at every member | Not built. Sixty followers would each keep a lane to all three. |
| Knock at all times | In the simulator, 86 shards on slow machines then missed the limit for their recovery under one seed of 16, against none without knocks. |
| **Start to knock only while every copy is fresh** | Chosen. With every simulated node doing so, that recovery passed 24 seeds of 24. A node with a stale copy is named as it is. |

On four real nodes with TLS, `status` named the follower after 5.4 s and `waves` refused. Both were well again 1.5 s after the fault had ended.

**Cost.** Each node keeps up to one more lane, and sends and gets one small frame a second.

**Limits.** A node is named about 5 s after the fault or its start, and not below level 4. One lane is tried, so a fault between just two nodes may not show. The bulk lane is not tried, since it carries no acknowledgement.
The node's own loop drives the knocks, as it does the other measurements for `status`, so the simulator sends them only in stories that say `try-lanes`.

**Tests.** `TestStatusNamesAFollowerThatCanSendOnlyPings`, `TestAFollowerWhoseLanesAreHeldIsNoReserve`, `TestAFollowerFindsOutThatItCanSendOnlyPings` and `TestNoOtherFaultPassesForHeldLanes`.
