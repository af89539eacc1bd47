# A check of old bugs and earlier releases, after `6e8a7280`

Have the changes since `6e8a7280` brought an old bug back, or broken the data or programs of an earlier release? A tester who wrote none of them checked that on real processes and three processors.
No check found a new loss or wrong answer. Two scripts of overload need more processors, so they prove little here.

## The scripts of old bugs

Each of 101 scripts, which are kept outside the repository, once showed a bug. They ran on `f1b2a065`, except that three on crowds and restarts ran on `5d150d93`.

| Outcome | Scripts | Which |
|---|---|---|
| Holds | 95 | |
| Shows a documented trade | 2 | [Three hosts confirm on two disks](bugs/three-hosts-confirm-on-two-disks.md), and [a shard waits for a member that stays away](bugs/lone-restarted-member-waits.md). |
| Its set-up is no longer possible | 3 | They mix today's processes with those of `3b92399`, and a rolling upgrade now needs level 4. Two stop in their set-up, and one ends with nothing to judge. All three hold with `6e8a7280` in its place. For the one on two planners, that release forms one group where the bug needed two. |
| Too few processors | 1 | The load of 54 nodes and 600 clients could not be generated. With 30 and 300, writes were prompt 13 or 14 s after a restart of everything. At that size `6e8a7280` holds too, with 15 s. |

To check the set-up, eleven of the lighter scripts whose bugs `6e8a7280` has were run against it. Ten showed theirs, and the other was given today's alerts.
The 26 on failovers, restarts and overload that fit three processors held again on `21d180d6` and `4b9aff11`.

Two of the 95 hold weakly:

- The failover of busy members had gaps of 4.9 s on `5d150d93` and 2.0 s on `4b9aff11`, and no read was late. In one more run of the latter, and in the only one of `6e8a7280`, the machine did not serve the load before the fault.
- The script of an old primary that vouches for a lost shard provoked no takeover in its seven tries.

### A copy on a narrow link caused a failover

[The union of two groups](bugs/uniting-groups-stops-writes.md) copies at full speed, here over links of 50 Mbit/s with queues of 10 ms. Writes then stalled for 3 to 4 s at a time, in both releases.
In some runs the gap was twice that. The logs of one such run of each release show a takeover because the primary made no progress.

| Build | Runs | Runs with a gap of 6.9 to 8.2 s | The longest gap in the others |
|---|---|---|---|
| `6e8a7280` | 12 | 1 | 4.2 s |
| `f1b2a065` to `4b9aff11` | 10 | 5 | 4.2 s |

That is within the promised 10 s, and the rule of turns has not changed. The runs were not alternated, and why the newer builds meet it more often was not traced.
One run of each had 448 MiB in place of 192, and no longer gap, so writes do not seem to wait for the whole copy. The cause has since been [found](bugs/new-search-stops-two-disks.md).

## Earlier releases

These tests passed on `5d150d93` and on `bea121b6`:

- The folders and backups of `99a3844`, `7647529`, `3b92399`, `c8817e44` and `6e8a7280` open whole, and so do the archives of the last two. The first three had no archiver.
- A stopped cluster of each of the first four starts whole.
- A rolling upgrade from `6e8a7280` fails no request, with the nodes or the control members first. Under a hold, two nodes and a control member go back and forward again.

## The manual of `6e8a7280`

None of its commands has lost a flag. One default differs, `cascade control --shards`, and `Client.ShardOf` has moved to `Session`, where the same calls find it.

58 of its commands and programs ran against `7851742c`, with smaller loads and local addresses, and all succeeded. They cover the Python, Node and Go examples, backups, a bucket, the archive, imports, homes, and a secure cluster with three control members.
The Go programs were built with both releases' clients. The steps for containers, systemd, Sentinels and many machines were not run.

That release's own tests of the Go client and the inbox, and eleven of its tests of Redis clients, also ran against `7851742c`. Five failed, and none on a step that the changelog lacks:

| Tests | They expected |
|---|---|
| One of the Go client | Feature level 4 in a new cluster. Its other checks passed. |
| Three of cluster clients | Refusals of `SCAN`, or of `CS.` commands without `FCALL`, which [one master](one-master.md) has made needless. |
| One of redis-py's cluster client | That a batch with an `ID` is routed by its key. With one master any slot will do, and its checks of order pass. |

## Switches that are off by default

Nine had their gain, reason, use and journal entry beside them. Ten lacked some of that, and now have it: a gateway's `--max-age` beyond loopback, `--sync-sets`, `--any-host`, `--from-is-primary`, `--feeds`,
the hold of the level, the bench's `--pooled`, a router's merging of reads, and the tests' short erasure and files of faults.

## Four changed tests

| Change | A second reader's verdict |
|---|---|
| The control store's test of a member that ran on accepts one restart for two members | It is rightly replaced, since they now share one. It asks each of them, and its check of the epoch is the same. With the roll call and the payment of debts taken out before a swap, neither its old form nor its new one fails in five runs. Four other tests of the package do. |
| The crowd's share of reads in its zone is a check of time | The bound is the same, and only a measured stall voids a run. With the clients' zone taken out, it failed three runs of three. |
| The dashboard's test skips the metrics of tokens | They are new, and need a secure cluster. The test of the Grafana dashboard queries all four that the manual names. A fifth in the manual alone would go unchecked. |
| `verify` skips a backup's lines that continue a collection | It is as strict: such a line must follow its own key, and any other repeat still fails. Before and after, this reader compares no members of collections. |

## Near the end

The scripts on overload, failovers and restarts ran again on `69774f55`, and all held. One first failed in its set-up, for lack of ioredis. That build had a fix for [the stops while groups are united](bugs/new-search-stops-two-disks.md), which was then taken back.
