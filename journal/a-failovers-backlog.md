# The backlog of an ordinary failover

In [the second run on separate machines](rig-runs.md), the primary's machine lost power. Writes stopped for 2.5 s, but those that had waited took up to 4.8 s, and shards' gates shed 24 new ones.
Before [late writes were metered](after-an-outage.md), none took much longer than the gap, and none was shed.

A forwarder then holds about 1,700 writes, and lets 128 go. That number doubles with each round trip only if they meet no queue, and stays as it is at 150 ms of queue. A calm second's p99 there was about 100 ms.

The commit "route: send a short failover's late writes to the new primary at once" skips the metering if the old primary confirmed a write in the last 4.5 s. Gates also ignore the new primary's first 1.5 s. It was reverted.

These are single runs of `cascade bench --fault lose-region` on a very busy host, with 18 nodes, 8 shards and six emulated regions. The load was 3,000 writes/s, and the probe's 1,000 on one shard.

| Processors | Clients | Build | Out of its role | Write gap | Failed writes |
|---|---|---|---|---|---|
| 2, which were full | 120 | Metered | 1.2 s | 3.0 s | 0 |
| 2, which were full | 120 | At once | 2.2 s | 2.6 s | 10,029 |
| 4 | 60 | Metered | 1.5 s | 1.7 s | 0 |
| 4 | 60 | At once | 2.0 s | 2.3 s | 133 |

The takeover came later in both runs with the change, so they do not prove that it is worse. They show no gain either. The slow drain remains. A first allowance that follows the forwarder's usual rate is untried.
