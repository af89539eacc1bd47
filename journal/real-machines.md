# Faults on real machines

## Why

On one machine nothing loses its page cache, delay and loss are emulated, and runs are short, so folders stay small.
This run had separate VMs, and used only the commands in `docs/deploy.md` and `cascade verify`.

## Does the test see a missing fsync?

18 nodes on six machines, and five control members, all lost power at once, 25 s into a 45 s recording (commit 70d2af4).

| Build | Outcome |
|---|---|
| As it is | Every check held on 30,947 operations. Writes resumed after 5.6 s. |
| Without the log's `SyncData` | Failed `copies` and `enough`. All 86 shards stayed down, because a follower held committed positions that every member had lost (S9). The sweep was stopped after a minute. |

So the missing fsync showed as an outage with a clear reason, and not as a wrong answer.

## The run

Commit c518e3f, with TLS: 63 nodes and 86 shards on 18 VMs of 3 cores, three a region, and five control members on VMs of
their own. There were three sync sets, so that a fault at random would often hit a member. The MTU was 1,500, the round trips
were those of `deploy/regions.json`, and every machine lost 0.1% of what it sent. The links of us-east and us-west lost
another 0.1% for 12 minutes and another 1% for 10, because [the comparison of feeds](feeds.md) shared the network. Traffic
went through tunnels that use the VMs' own cores, so no figure here is a measure of speed.

    cascade bench --addr ADDRS --workload murmur --keys 2000 --writes 4200 --reads 20000 --duration 1920s
    cascade verify record --addr ADDRS --duration 1900s --recovery 2m --out FILE    # in three regions

That is the slice's writes, but 6% of its reads. At 100,000 reads/s the one machine that made the load got only 55,000.
There were 64 faults: 18 power losses, 2 with machines destroyed, 21 cuts, 9 pauses, 2 stops, 5 capped disks and 7 clock
steps. Expiry times were not checked. The first 30 were drawn at random. Of the rest, most were aimed at members.
A fourth recorder stopped after 20 minutes and 54 faults, before any that restarted a whole sync set.

| Record | Operations | Outcome |
|---|---|---|
| The first 20 minutes | 756,396 | Every check held. The longest write gap was 7.7 s. |
| Three of 32 minutes, checked together | 3,382,713 | `write-gaps` and `copies` failed. The others held. |
| `cascade bench` | 46,538,107 | None wrong. 98.4% of reads succeeded, so it too exited with a failure. |

## What failed

**Writes took over 10 s to resume whenever every member had restarted.** These four events account for all 229 gaps of
each recorder. Each node had about 390 MB of state and 250 MB of log.

| Event | Longest gap | Of that, after the processes started |
|---|---|---|
| A sync set lost power | 16.7 s | 11 s |
| Every server lost power, twice | 13.5 s, 13.3 s | 11 s, 11 s |
| Two members were destroyed, and the third lost power | 34.1 s | 32 s |

A node checks every block of its state, and scans its whole log, before it answers anyone. The lone survivor took 25 s over
that, beside three other nodes on one disk, and 6 s more to take over and recruit. The rehearsal's folders were nearly empty,
which hid this. Commit 6370aeb has since made the check parallel, but the time still grew with the data. Commit 6b17f23
checks most blocks in the background, at the price of a member that takes over before its disk is verified (S9).

**28 reads of the final sweeps timed out.** The nodes logged nothing then. A sweep reads 8 tags from 63 copies at once, and
each recorder received 6 GB or more in the run, so the likely cause is that it filled its own link. The sweeps also outlasted
`--recovery`, after which a read that times out is not repeated. The 24 tags were read again from every copy, 48 reads at a
time, and all 1,512 agreed. That compared keys and values, and not versions. The second run comes back to this.

## What else it showed

| Seen | Cause | Now |
|---|---|---|
| `cascade status` often called a healthy node silent | Its 1.2 s had to cover five or six round trips of 215 ms | Fixed in f0acca5, but not run on these machines. `locate` now allows the same, within its two seconds. |
| The preload of `bench` was very slow | It waited for a far copy one shard at a time | Fixed in 70ff8ca |
| Lag of 150 ms with no loss | BBR pauses every ten seconds | Fixed; see [feeds](feeds.md) |
| Primaries drifted from America to Asia, and stayed | Nothing returns a sync set to where it was placed | Open |
| Two healthy secondaries were evicted as silent, some 8 s after a region rejoined | Not established. They were probably sending its backlog, whose budget of 130 MB/s is more than these links carry, and 1% loss had just begun. | Reproduced and fixed in the simulator; see [catch-up](catch-up.md) |
| Three wiped nodes rebuilt in 22 s, but eight took 110 s | They shared donors, which refused 209 requests as too many. They had 2-core machines. | Open |

The eight came back under their old names at new addresses, which worked. The deployment guide worked as written, but did not say
that `cascade up` takes its nodes' names from `--host`.

## The second run

Commit 8a650c6, on the same shape, with 0.1% loss throughout. `cascade import` first brought each node to 400 MB of state
and 250 MB of log. The same load then ran, with four recorders for 800 s and 17 faults. It was
run once. All 2,037,077 operations were checked together at the default limits, this time with expiry, and every check held.
So that expiry could be judged, no primary's clock was stepped. `cascade bench` found none of 20,340,447 answers wrong, and
again exited with a failure, since 98.3% of its reads succeeded. Its limits on speed were missed too.

| Event | Longest gap | Fault to start | Start to takeover | Start to the last shard's write | That, in the first run |
|---|---|---|---|---|---|
| A sync set lost power | 8.1 s | 3.2 s | 3.8 s | 4.7 s | 11 s |
| Every server and control member lost power | 7.8 s | 2.0 s | 4.0-4.5 s | 5.7 s | 11 s |
| The same again | 8.3 s | 2.4 s | 3.9 s | 5.7 s | 11 s |
| Two members were destroyed, and the third lost power | 8.6 s | 1.3 s | 4.4-4.6 s | 6.8 s | 32 s |

A gap runs from the last acknowledgement that a recorder got, a little before the fault. The margin is 1.4 s. The logs do not
say how the 4 s before a takeover divide between opening the folder and waiting for the other copies. The VMs' processors
differ from run to run, by up to a factor of two.

**The sweep.** It now reads 64 copies at a time, and not 504. Its timeout, its grace and the check are unchanged. One of the
four recorders kept the old sweep, and passed too: the sweeps took under a minute, and so ended within `--recovery`. The run
therefore says nothing about the change. Afterwards, on the healthy cluster, two recorders in one region each ran for 20 s with
`--recovery 1s`, and swept through a link capped at 10 Mbit/s.

| Sweep | Outcome |
|---|---|
| 504 at a time | Reported a running node as unreachable 31 s in. It was stopped after 64 s, with 75 of 8,143 reads failed, which includes any that the stop cut short. |
| 64 at a time | All 9,088 reads were answered, in 57 s. |

So the old sweep could blame a copy for the recorder's own link. That fits the first run's timeouts, but does not prove their cause.

| Also seen | Now |
|---|---|
| In the first 10 s of load, with no fault, secondaries were evicted as slow six times over two sync sets. It was about 40 s after the import. | Limited; see [suspicion](suspicion.md) |
| The lone survivor's first recruit took over from it within 0.3 s, saying that the primary's connection had closed, though it was running. The first writes came 1.3 s later. | Fixed in the simulator, as is the next |
| When a region could send but not hear, its secondary took over from a healthy primary, and was itself replaced 3 s later. That was the 7.5 s gap. | See [suspicion](suspicion.md) |
| Two wiped machines, of three nodes each, installed their last snapshots 17 s and 34 s after they started. | |

## The third run

Commit c4899dd, on the same shape and load, for the full 30 minutes, with three recorders that now also send pipelines and
transactions. Of its 42 faults, 21 were drawn at random. A lost disk was a power loss and an emptied folder. On 3,846,135 operations
every check held but `write-gaps`, which failed in one fault, with 22.3 s. The lone survivor took 9.2 s.

**A deaf region kept its shards.** The region of a primary and its near secondary could send, and heard nothing. The primary
found its far secondary silent, and recruited a neighbour. Its swap was the first packet on an open connection, so it reached the
store although no answer could return. The one member that others could reach was now evicted, and 29 shards took no write until
the cut ended. The second run had made only a secondary's region deaf. The simulator reproduced it in a story of five lines, but its random
runs had never drawn it: their lasting faults spoil one node or one link, and leave the store alone.

Since e04b79d, a primary that has lost a far member swaps only once it has heard from another region or from the store. A second run, of
250 s on fresh folders, made each of the three regions with primaries deaf in turn. The gaps were 6.8, 2.7 and 5.7 s. The first and
last are long enough for reads to be refused, and hit more shards than had their primary there. In the first, the deaf secondary of another
sync set deposed its healthy primary 3.5 s into the cut, and was replaced 2.7 s later. [That is fixed](suspicion.md#a-secondary-with-nobody-to-ask) in the simulator. In the
last, the control store took no swap for about 3 s, probably because its leader was in the deaf region.

A full power loss took 9.0 s in that run, with little data, against 8.0 to 8.8 s in the long one. So the size of the folders is
probably not what fills the 10 s. The 30 minutes were not repeated after the fix.

## Where a recovery's time goes

From the nodes' logs of the third run, in seconds:

| Step | Every machine lost power, in the short run | Lone survivor |
|---|---|---|
| Opening the state and the log, and replay | 0.4 to 1.1 | 1.4 |
| The rest of the start, which is mostly a question to the control store | 0.7 to 1.0 | 0.4 |
| From there to the takeover | 1.5 and 2.9, for the two primaries | 2.8, of which S9's grace is 2 |
| From there until no lost member was listed | 0.4 and 1.9 | 0.7 to 1.0 |

The rest of each gap lay before the processes were started, and in the clients. Commit b907cb5 shortens no grace, and overlaps or drops what else it can:

- The folder is opened while the store is asked whose it is. So a folder is no longer untouched if a wrong store takes over 100 ms to say so.
- The watch for the store's restarts (S10) begins with one call, and not two.
- A restarted member finds and dials its recruit during the grace, and learns meanwhile which members have restarted. One had taken a restarted far
  member for sound, recruited nearby, and then held the far one for a second.
- It no longer spends a swap on dropping one lost member of two (f4889d2).

Loopback hides all of this, so two scratch builds put the store in ap-southeast and added a second to the opening of the state. Each ran once, at the same time as the other:

    cascade verify --scenario NAME --wan deploy/regions.json --secure --nodes 12 --regions 6 --clients 4 --duration 60s --seed 1

| Scenario | Longest gap at 3676680 | With these changes |
|---|---|---|
| `kill-all` | 4.5 s, in 10 faults | 2.9 s, in 12 |
| `lone-survivor` | 4.8 s, in 6 | 4.3 s, in 7 |

Both runs of `kill-all` failed `enough`, since such a cluster is down for most of the run, and passed every other check.

## The fourth run

Commit 01cf9ad, on the same shape, with 0.1% loss throughout. The figures are in [Checks of earlier builds](checks-of-earlier-builds.md).

    cascade bench --addr ADDRS --workload murmur --keys 2000 --writes 4200 --reads 20000 --duration 1860s
    cascade verify record --addr ADDRS --duration 1840s --recovery 2m --out FILE    # in three regions

Of the 45 faults, 21 were drawn at random. One more power loss fell in the final sweep. The clients' machines were outside the aimed cuts, so they
could still ask a deaf region. Where a whole sync set was lost, two of its machines were frozen first, so that none could recruit while the power was cut from one after another.

**The overlaps above did not show.** The three full power losses took 8.0, 9.6 and 8.4 s, against 8.0 to 8.8 s before. In the longest, the processes started 2 s
into the gap, the takeovers came 4.1 to 4.8 s later, the sets were refilled over the next 2 s, and the last shard's write was acknowledged 7.6 s after the start. `bench`
reported a gap of 10.1 s, and does not say when. It also sent 1.8 s late at p99, on a machine that was seen at 100% of its CPU, so the excess may be its own. That is not established.

**Which reads fail.** `bench` exits with 1 if over 1% do, as they did in every earlier run. In the short repeat of the third run,
95% of the failed calls ended in the 12 s of its one full power loss. This time a scratch build of the generator listed every failed call.

| Sent during | Reads | Errors |
|---|---|---|
| The three full power losses | 198,479 | 95% `STALE`: a restarted copy has no proof until its shard commits, which is later than the read's 5 s |
| The two losses of a whole sync set | 2,122 | `STALE` |
| A deaf region that held every primary | 3,012 | `BEHIND`, `STALE` and `OVERLOADED`, nearly all to the clients of that region |
| Eight other faults, or the seconds after them | 769 | Mostly `STALE`, to clients of a deaf or restarted region |

So the share follows the number of full power losses in a run. The last two rows break no promise, but other regions could have answered. The sampled errors name a
copy in the client's own region. The budget for retries is the likely cause, which was not tested.

| Also seen | Cause |
|---|---|
| The first deaf region held up all 86 shards, and no swap landed for 5 s | Probably the control store's leader was there |
| 9,954 writes of 7.8 million got `OVERLOADED`, 25 of them in the 45 s before the first fault | 5,338 came from the primaries' throttle for lagging secondaries or followers, and the rest from the client's own limit. Why either acts with no fault is not established. |
| A secondary was evicted as slow, 1.5 s after it was recruited for two more sync sets | Not established |

## The fifth run

Both runs below were of unreleased builds that came after `7647529`, and whose changes to forwarders, links and flushes were not kept. The cluster had 24 machines of two cores. The figures are in [Checks of earlier builds](checks-of-earlier-builds.md#on-separate-machines-under-a-crowd). It was the first run with faults under the
crowd at its peak, and the first on machines of two cores. So it cannot say how much of the difference from the fourth run is the code's.

    cascade bench --slice --workload murmur --keys 6000 --clients 2000 ...               # the first 10 minutes, in six regions
    cascade bench --slice --workload murmur --keys 6000 --clients 0 --reads 20000 ...    # the last 10
    cascade verify record --addr ADDRS --duration 1260s --recovery 90s --out FILE        # in three regions, and in a fourth for the last 10

The faults were aimed with `cascade status`. As before, members were frozen first where several had to lose power together. A hung disk was a cap of 10 operations a second.

`write-gaps` failed, and every other check held. These are the causes, as far as the logs show them:

| Seen | Evidence | State after the run |
|---|---|---|
| The replay was long | After the first full power loss it took 1.5 to 11.5 s a node. Flushing in parts had let up to 150 s of writes gather in the log. | That way of flushing was not kept. |
| The old members replayed more slowly than their neighbours | 11.5, 10.0 and 6.5 s, against 6.9, 3.6 and 2.2 s on the same machines. Clients were being told that too many were connecting, before the node had started. So their TLS handshakes probably took the time. | Open. Holding handshakes until the start might only move them into the recovery, and was not tried. |
| Writes stayed slow long after the sync set had changed | In the cut between two regions, every sync set was whole within 4 s. For 14 s more, some shards' writes took longer than the 1.5 s for which a probe waits. A recruit is a follower, whose machine was already nearly full. | Open. That the processors were the limit is likely, and not established. |
| Members were evicted as slow during a cut, twice in a row | The primary replaced one neighbour with another, and then that one, within 5 s. The gap was 16.6 s. | Open |
| After a full power loss, the sync sets were refilled in several waves | On the lighter load, takeovers came 6 s after the start, and the last recruit 3 s later. | Open |

A recorder's gap is an upper bound on the refusal, since most of its writes give up after 1.5 s. `bench` waits longer, and its longest gaps were 24.9 s under the crowd and 12.0 s after it.
So the promise was missed by either measure.

## A full power loss under the crowd, with the shorter replay

This was one run of a later build, without recorders. The replay took at most 3.5 s, and it was no longer the problem. The cluster answered nothing until the load ended, and the write gap was 47 s.

| Seconds after the power loss | What the logs show |
|---|---|
| 3 to 7 | The nodes have started. |
| 9 to 11 | A restarted member recovers all 86 shards. It recruits nobody. |
| 23 | Nodes refuse clients, since there are too many connections. |
| 23 to 25 | A second member recovers all the shards from the first. |
| 45 | A third does the same. The load ended at 35 s, but the generators were up to 20 s behind. |
| 49 | A recruit replaces the first member, and the cluster becomes healthy. |

The members' machines were at 100%, and the first one's three nodes did not answer for their status. Writes failed with the first member's address in their error.
The likely cause is that clients whose forwarders had all died went straight to the members, and that their handshakes then filled those machines. That is inferred, and no profile was taken.
The fifth run did recover under load, after 35 s. The two builds differ in how forwarders hold a backlog, and it is not known whether that matters here.
