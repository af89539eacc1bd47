# A check of the promises after the fixes since `c8817e44`

**Not every promise held.** On earlier builds, the records showed two ways in which a timed-out write over TLS undid a later one: [a short timeout](bugs/tls-timeout-passes-for-a-half-close.md), and [a stopped clock](bugs/stopped-clock-revives-given-up-redis-write.md). Both have since been fixed. Writes also stopped for over 10 s in two drills, and under [a hung read](bugs/hung-read-parks-writes.md).
The last build had only short drills, in which every check held.

## Clients' histories

A tester who wrote none of the code used a recorder and a checker from outside the repository. Four clusters ran side by side on 12 cores of a busy machine, with single faults, up to five at once, faults of disks, and faults that last.
Each had 6 to 9 nodes, three control members and two gateways, in one or three regions, with TLS. Each host had its own network namespace, and each disk was an image that dropped unsynced data at a loss of power.
The clients were the Go client, raw RESP, ioredis 5, node-redis 5, redis-py 4.3 and go-redis 9. Moves, backups, exports, imports and an archiver ran throughout, and each drill ended with two restores.

| Build | Operations | Rounds of faults | Longest gap in a shard's writes, under single faults | In a client's |
|---|---|---|---|---|
| `63bc863b` | 758,356 | 160 | 4.0 s | 8.0 s |
| `d775136e` | 699,031 | 156 | 3.6 s | 4.0 s |
| `3eef84ce` | 153,044 | 20 | 2.1 s | 5.3 s |

Where faults overlapped, the 10 s counted only from the repair, or from when only a lasting fault remained. The stop of 25.6 s came on the first build, when a secondary was emptied, all control members restarted and the primary was paused, within 1.2 s. It looks like [a lone member's wait](bugs/k39-lone-member.md), and was not repeated.
The checker caught all 24 errors that were planted in a record.

Another tester repeated the drills after the last fixes, on four cores, for 35 to 130 s each. They had 173,544 operations and 70 faults, of which 64,862 and 25 were on the last build, `9c503801`. Nothing was lost or answered wrongly.
In one, on `7dc95d9f`, five clients had no write confirmed for 10.6 to 13.8 s after a deaf region and an emptied primary, during a drain. The host took 60% of the processors' time, and writes timed out before the first fault too. Those faults without the drain gave 1.4 s on a calmer host, and the cause was not traced. In the other drills the longest gap was 5.1 s.

The records did not cover buckets, encrypted backups, `import --follow`, `recover`, lost packets, crowds, groups of over nine nodes or separate machines. The libraries sent no pipelines, watches or subscriptions, which raw RESP did.

## Other checks

| Check | Build | Result |
|---|---|---|
| The 88 scripts that showed the bugs of `c8817e44` | `a409598e` | 86 hold. The other two show [two disks of three hosts](bugs/three-hosts-confirm-on-two-disks.md) and [the wait for a member](bugs/lone-restarted-member-waits.md). Eleven scripts of imports were given `--from-is-primary`. |
| Folders and backups of all four releases, archives of `c8817e44`, and a rolling upgrade from it, with the way back | `9c503801` | All 49 checks held, and no request failed. |
| New seeds of the simulator's main mixture, for 17 minutes | `63bc863b` | One seed showed [a promoted copy that discarded itself](bugs/promoted-copy-discards-itself.md), which is fixed. |
| The same, for 30 minutes | `3eef84ce` | One seed showed [a life that was 0.2 s short](bugs/repeated-pauses-shorten-a-life.md), which was fixed later. |

[The cost of the fixes](cost-of-the-fixes.md) has the timing of the slice.
