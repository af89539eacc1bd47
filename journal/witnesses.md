# Disks that go back: leave witnesses first

A folder that is overwritten in place, or a volume snapshot, looks intact. The rules used to find that out only if someone
who had seen further happened to answer, and the fault model excused the rest. Three reproductions showed that the rest
is easy to reach, and each is now a scenario of `cascade verify`:

| Scenario | Before |
|---|---|
| `disk-rollback` | The old disk recovered with the cut-off followers as its majority. 1,130 checks of `durable` failed in 13,000 operations, although two members were intact. |
| `failover-rollback`, `lagging-rollback` | The old primary won epoch 2 a second time, and took writes beside the real one. |
| `layout-rollback` | No node noticed. |

## What has to give

Take members a, b and c, and four followers. P5 promised that b and c go on by themselves. It also promised that a and the
followers go on after a restart of the store, with b and c away. If the store forgot the first, the second sees exactly what
it would see had b and c died. The two sides share no node, so no design keeps both promises. The choice is who waits.

| Option | Who waits | Verdict |
|---|---|---|
| Every epoch needs a majority of the shard's nodes | Any failover that has lost most followers, with no fault of the store | It would cover an outside etcd too. But it puts a trip to the median follower into every failover, and stops two healthy members. Not built. |
| After a restart, every member must vouch | Any shard that loses one machine in a power cut | Too common. Not built. |
| Two quorums: a small one before each swap, and a large one after a restart | A lone member without half of the nodes; and, after a restart, a side with under half of the members | Chosen. |

The small quorum is most of the members, or half of the nodes. It first rounded that half up. Several stories then failed, since two
nodes of five could no longer go on. Rounding down costs the large quorum one node, and leaves groups of up to five as they were.

Only members vouch at the store. Followers testify to the member that asks them, so they need not reach the store.

## Before the swap, or after

My first design had witnesses store the new epoch before its first commit. But an epoch that was won and not yet witnessed can
then be given out again, and a takeover can chain on it. Skipping epochs after a restart mends the first, until a second rollback makes
the skip collide; a skip by the wall clock would pass a rebuild's floor. An **intent** that is saved before the swap keeps one config for each epoch.
It names the proposer and its joiners, since one of them must know of anything that followed. Its price is a false alarm: if a proposer dies
between its intent and its swap, and the store restarts before any other swap, the shard waits for that node or for the operator.

Three small clauses close the gaps between winning and knowing it:

- A swap compares the whole config, so that the holder of a forgotten one cannot swap its namesake.
- A proposer that has heard of a restart believes only a new answer from the store about its own leadership.
- A primary saves an epoch that has no start entry before it commits in it, if that epoch dropped a member. I first appended an entry instead. That cost a
  round trip in each failover, and two stories missed their limits: 105 ms against 100, and over 750 ms after a region's loss.

Waiting for witnesses only once the swap was due made a lone survivor's gap 2.78 s against a limit of 2.7 s. Intents now go out when a
primary is first suspected or a joiner invited, beside waits that exist anyway.

## Two members that go back beside one that lagged

The one that ran on was never held at its threshold, and could take a swap before the others had recorded their restarts. Holding every
member after each election would miss a paused leader that keeps its term. Asking from the nodes would stop a node that reaches only one member. So the
member that takes a swap first hears from a majority, each behind its own threshold. It also confirms its quorum, or a cut-off leader would log the swap and
commit it later, ahead of the restarts. This costs about one round trip among the members, and nothing in a store of one.

## An old disk on a node

| Option | Verdict |
|---|---|
| Record the files' change times | It catches `cp -a` but no snapshot, and a recursive `chown` would disqualify every disk at once. Not built. |
| Record the identity of a symbolic link | `cp -a` must replace a link, and `chown` does not. Built, beside the watermark, since it catches no snapshot either. |
| A flag in the config while the primary is alone | A lone survivor could then never recover, and the flag would have to travel in messages that the last release fixed. Not built. |
| Write each shard's position to the store all the time | Simplest, but about 600 transactions a second at full size, by arithmetic. Not built. |
| Use the tree's census | It counts nodes and not shards, and trails a cut by over a second. Not built. |
| Poll half of the followers four times a second, and write a **watermark** only when they fall short | Chosen. A lone survivor that has everything still recovers. |

The simulator then found a hole that needs no cut at all, on 6 seeds of 936. An old disk caught up from its parent while it waited, and so
held everything that any follower or the watermark showed. It then recovered without the last commits, which no follower had got.
A restarted member that is fed a committed entry while the config still lists it now saves that fact, and no longer counts as verified.
That was half of it: on 6 more seeds two disks had gone back, and the one that had not been fed spoke for the one that had. A member's log must now reach
every commit that the recovering member knows of, or its disk does not count.

`lagging-rollback` found a stall that has nothing to do with rollbacks. A node whose watch was on a frozen member heard of another's restart only
13 s later, and all its swaps lost meanwhile. A swap that loses with its config unchanged now renews the watch.

That renewal could starve itself. A lost swap cancelled the whole attempt, including the read that would have ended the losses. Once the pause between attempts
had grown past the 250 ms between swaps, every attempt began with a cancellation waiting. `failover-rollback` met this on seed 7401, where it looked like a primary
that could not recruit. The store's Raft log showed otherwise: the primary had both joiners, and sent 2,908 swaps that all named the restart from before the rebuild.
A lost swap now ends only the watch, after the read has been delivered. Dropping the waiting signal alone would not do, since a far read can take longer
than 250 ms. The simulator could not have found it, because it has no etcd client.

## Measured

One run each, on a shared 32-vCPU VM with a load average near 40:

```sh
cascade bench --nodes 15 --shards 86 --writes 1000 --reads 2000 --keys 5000 --fault kill-primary --faults 8 --fault-hold 1s
```

| | Write gap, median | Worst |
|---|---|---|
| Without witnesses | 48 ms | 65 ms |
| With them | 65 ms | 90 ms |

With 18 nodes in six regions, three losses of a region stopped writes for 1.7, 1.7 and 2.3 s without witnesses, and for 1.6, 1.7 and 2.8 s with them.
`TestRollingBack` passed 2,780 new seeds.

## One disk is not enough

Nor are two, so [a later rule](whole-disks.md) has replaced this one.

Two promises cannot both hold without a loss. One is that a shard with healthy members goes on with neither its followers nor the store. The other is that a lone restarted member
recovers by itself. In one run the members lose power at some moment, and two are destroyed. In another they are cut from everyone at that moment, confirm a write, and stop; one is then
restored to that moment. The followers, the store and that member's disk are the same in both runs. It must go on in the first, and so it loses the write in the second.

| Option | Verdict |
|---|---|
| Commit nothing while a commit has had no witness for 1.5 s | Built, and taken out again. It only bounded the loss: the isolated case still lost 102 writes. And it gave up the first promise. Three fault tests failed, since they write with no store and most followers away. |
| A witness outside the sync set syncs each position before the commit | It closes the loss, and gives up the first promise at once, so it brings the same stalls and sooner. It also adds a round trip and an fsync to every write, across regions where a member has no follower near. Not built. |
| Send witnesses the entries beside the members | No added trip, but the same stalls, and more copies of the stream between regions. Not built. |
| Go on alone only if running followers saw the members' connections close | It keeps both promises when processes are killed, but not when power fails, and it still loses what was on its way to the followers. Not built. |
| Two disks, or an operator's word | Chosen. It gives up the second promise, which needs two members gone and the third restarted. Writes pay nothing. |

The operator's word is stored with the config's witnesses, and names one boot. The member then swaps as usual, so S10 still guards that swap, which an operator's own config would have passed by.

## A store that does not say that it went back

| Option | Verdict |
|---|---|
| A config counts only once most of the shard's nodes have saved it | It is exact for any store. But two members could then not go on alone, nor one region of two, nor a lone survivor among four nodes, and P5 promises all three. Not built. |
| Every new connection to an outside etcd counts as a restart | A node's own restart makes one, so a lone survivor would always wait. Kept only for an etcd that serves no metrics. |
| A change of Raft's term, or the age of a lease | An election changes both, and the loss of a region brings an election just when two members are gone. `etcdctl snapshot restore` can also repeat a term. Not built. |
| The process's start, and its clock against the nodes' | Chosen. It raises no alarm for a cut, an election or a node's restart. |

A store that is resumed so soon that it has lost under 3 s is not caught, nor one whose loss is hidden because a node's clock was that far ahead before.
The argument under "What has to give" shows that only the first option closes that.

## What is left

[The fault model](../docs/guarantees.md#what-no-store-survives) lists it.
