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

The takeover came later in both runs with the change, so they do not prove that it is worse. They show no gain either.

## As fast as they came

The oldest writes leave first, so none waits much longer than the gap if the backlog drains at least as fast as it formed. The first allowance is therefore what came in 0.4 s, which the forwarder reads off the waiting writes' deadlines.
It holds steady at 200 ms of queue, and each shard's first write to a new primary goes past it. The gates that shed the 24 writes are [gone](forwarders-window.md).

Six nodes in six emulated regions shared two processors with six spinning processes, under 500 writes/s, and the primary was paused. The slowest write from before the takeover took 2.9 s with the old build, and 2.2 s with the new,
in one run each. But the takeover came sooner too, and in both about a tenth of the writes, probably one region's, stayed slow for four seconds. `TestAFailoversWritesWaitLittleLongerThanItLasted` has the rates of the separate machines, in a model.

A stopped primary used to get 64 late writes a second from each forwarder, and one for each shard. After 7 s, new writes waited behind thousands of them in its sockets. A silent primary now gets none past the first 128.
