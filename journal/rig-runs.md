# Runs on 24 machines

The rig is one group of 63 nodes and 86 shards on 24 machines of two cores, four in each of six regions. Five control members have one core each, and each region has a generator of eight.
The network makes the round trips of `deploy/regions.json` and 0.1% loss. TLS and fsync are on. The load is the Murmur mix at the slice's rates, on 60,000 users, with a crowd of 2,000 clients.
One machine of 32 cores cannot make that load beside its servers, and it hides what packets and handshakes cost between machines.

## The first run: questions

The build is `743af3a`, with [shared coordination](one-failover.md), [the line](the-line.md) and [a steered control leader](control-leader.md). None of them has run on separate machines.

1. Does the group come to rest after a full power loss under the crowd, and where does the time go?
2. How long do writes stop when a secondary pauses, when the primary dies, and when its region is cut off? What does a swap take now?
3. Which lag samples are late after the primary dies?
4. Where do a write's 32 ms beyond its round trips go?

## The first run: answers

None of 86 million answers was wrong. The median server was 55 to 60% busy, and the busiest 85 to 90%. That includes up to 40% that the hypervisor took. Plain pings within a region had a p50 of 2.5 ms and a p99 of 19 ms.
A write gap includes one write's own latency, which is up to 0.39 s with no fault. A single fault's figures cover the 25 s from its start.

| Event | Excess lag p99, ms | Late or refused | Write gap | At `3b92399` |
|---|---|---|---|---|
| None | 34 | 0 | 0.39 s | 65 ms; 0.5 s |
| The near secondary's machine pauses for 8 s | 3,310 | 8.3% | 2.1 s | 623 ms; 2.7 s |
| The primary's loses power | 688 | 9.0% | 2.6 s | 672 ms; 2.7 s |
| The primary's region is cut off for 15 s | | | 3.0 s outside it | 4.1 s |

**After a full power loss the protocol came to rest, and the clients did not.** It was tried twice. Each time there was one takeover, 5.3 and 5.5 s after the restart, and one whole sync set 6.7 s after it.
Reads reached 99% after 24 s. But about nine writes in ten failed until the next fault or the end of the load, which was 85 and 70 s later.
The primary refused connections from the generators as too many, and its own commits took 2.6 s, on a third of a core. So the crowd had gone past its forwarders, and stayed there.
During the outage the generators went from 10 cores to 32, and sent up to 5 s late.

**A write took 30 ms beyond its round trips at the median, and 105 ms at p99.** Inside the primary the mean was 13 ms beyond the trip to the far secondary. The primary's machine sent and received 27,000 packets a second.

## The second run: questions

1. All client work now has one place in the queue for the primary's lock. Do writes come back after a full power loss? One machine did not reproduce the failure.
2. What does a write from home take with six sync sets in one group, and do the machines hold that?
3. Do frames wait in the kernel for TCP's window? [Writes with no timers](write-path.md) were slower between machines, on a primary that was less busy.

## The second run: answers

The build was `1a783640`, which also [takes over and recruits in one swap](one-failover.md). None of 81 million answers was wrong. Pings had a p50 of 1.7 ms and a p99 of 13 ms.
The faults began 100 s later than planned, so only one power loss fell under the load, and **the question on homes was not run**.

| Event | Excess lag p99, ms | Late or refused | Write gap | Also |
|---|---|---|---|---|
| None, for 85 s | 39 | 0 | 0.58 s | Servers took 10.3 cores. Writes took 30 ms beyond their trips, and 142 ms at p99. |
| The near secondary's machine pauses for 8 s | 975 | 1.2% | 1.7 s | 191 reads failed, where none had before. |
| The primary's loses power | 50 | 0 | 2.5 s | Writes that had waited took up to 4.7 s, and 24 were shed. |
| The primary's region is cut off for 15 s | | | 2.9 s outside it | |

The sync set was whole again 1.5, 1.5 and 2.3 s after those faults began. The rest of each gap lies with the forwarders, and in a write's own latency.

**The crowd still kept writes down after a full power loss.** The sync set was whole 8.7 s after the restart. Reads reached 99% after 31 s, and four writes in five succeeded again after 32 s, as the load ended.
The primary's machine was 99% busy, with 3,254 connections where it usually has about 600. So the queue for the lock was not the whole cause. The crowd must be kept from the primary.

**Frames do not wait for TCP's window.** In 25 looks at every socket of the 24 servers, only five had unsent bytes. That was with the usual timers.

## The third run: questions

1. Clients now stay with a forwarder whose primary is only slow, and a member admits few of a crowd. Do writes come back after a full power loss, three times in three?
2. Do they with 20,000 clients behind gateways?
3. What does a write from home take?

## The third run: answers

The build was `da29cc08` with the first version of "Keep a crowd with its forwarders while the members are only slow". None of 69 million answers was wrong. [The manual](../docs/scale.md#one-group-on-24-machines) has the figures.

**The group came back three times in three,** with one takeover and one sync set each time. It was whole 3.5 to 4.9 s after the restart. The longest write gap was 9.99 s, of which the machines were off for 4. In all 982 writes failed.
These machines may have been quicker than the second run's: a calm write took 12 ms beyond its trips, where it had taken 30. The build also had cheaper waiting reads, and no region had been cut first. So the gain is not the one change's alone.
The generators still took up to 24 cores, against 10 at rest.

**Gateways make the calm cheaper.** With 20,000 clients behind one gateway in each region, on the generator's machine, the servers took 8.9 cores, against 11.3 for 2,000 direct clients. Pings fell to a p99 of 5.8 ms, and excess lag to 13 ms.
Writes took 7.0 ms beyond their trips, and 16 ms at p99. That is 13 s of one run, on a tenth of the users, and it leaves out the gateways' own cores. It suggests that the crowd's packets are what delays writes on these machines.
After the power loss 735 writes failed, of which 699 were shed.

**Homes shorten most writes, and six sync sets in one group are dear.** They were turned on in the running cluster, and all primaries were home within 20 s. Each stage lasted 15 s, on 6,000 users.

| Share of the slice's load | Beyond the nearest region's trip, p50 by region, ms | Excess lag p99, ms | Read p99, ms | Server cores |
|---|---|---|---|---|
| A quarter | 5 to 14 | 32 | 21 | 8.9 |
| Half | 6 to 22 | 50 | 28 | 10.2 |
| All | 9 to 39 | 93 | 44 | 12.4 |

At each stage some follower served no reads. That was not traced.

## Question: data beyond memory

Does one group serve the Murmur mix from ten times its real memory, page cache included, through a kill and a rebuild? Does read p99 at most double in the rebuild?
Processes on one machine share its page cache, so this takes four small servers and a generator.

## Questions: shorter failovers, bounded clients and faster writes

1. In calm, are cores, lag and the writes' time beyond their trips no worse, now that near writes have no timer and slow connections send fewer frames? Does a member lose its seat with no fault?
2. What are the write gaps and the lag through a paused secondary, a primary without power and a cut region? Does the backlog clear with the gap, and are all reads served?
3. Does a burst of five times the writes change any role?
4. How soon is 99% served after a full power loss?
5. How far above the nearest other region's round trip are writes from home?
6. Does an independent record of all that pass `cascade verify`?

### The run

Build 9edcc341, with 60,000 users, for 250 s. No answer was wrong, and no role changed outside a fault.

| Event | Write gap | Excess lag p99, ms | Also |
|---|---|---|---|
| None | 0.48 s | 53 | Servers took 11.6 cores. Read p99 was 25 ms, and plain pings' 15. Writes took 31 ms beyond their trips, and 119 at p99. |
| Five times the writes, for 12 s | 0.86 s | 91 to 185 | 13,600 to 21,200 a second were confirmed, and the rest were shed. Every read was served. |
| The near secondary's machine pauses | 1.12 s | 281 | The store took 194 ms. Every read was served. |
| The primary's machine loses power | 1.89 s | 75 | The store took 173 ms. The slowest write took 1.9 s, and none was shed. |
| The primary's region is cut off | 1.96 s | | The store took 560 ms. After the healing, as few as 74% of a second's reads were served in time, for 5 s. |
| Everything loses power | 11.3 s from the restart | | The sync set was whole after 5.6 s, and 99% was served after 11 s. |

**The last row breaks the promised 10 s.** The shards took writes again one after another, as the new primary read the ids of their recent writes from its log.
The earlier power losses came after 30 to 80 s of load, and this one after all three minutes for which ids are kept.

Six recorders made 354,690 operations through the four faults. Every check of safety passed. The check of write gaps failed, since a recorder is not told of the cut or the power loss.

With homes, on 12,000 users, writes took 8 to 12 ms more than the nearest other region's round trip at half the load, and 11 to 25 ms at all of it. Excess lag p99 was 35 and 60 ms.

### Do full machines' turns hurt in calm?

A quarter of the nodes' threads [took turns](full-machines.md) with no fault. So new clusters ran alternately on the same machines, for 20 s each on 6,000 users.

| Milliseconds | Without turns | With | Without | With |
|---|---|---|---|---|
| Plain ping p99 | 15 | 33 | 38 | 12 |
| Read p99 | 22 | 42 | 48 | 19 |
| Excess lag p99 | 34 | 47 | 54 | 40 |
| Write beyond its trips, p50 | 34 | 31 | 36 | 29 |

The reads follow the machines' own pings, and writes are a little quicker with turns, so those stay. Three runs before these had their records overwritten by my script, and their logs had suggested the opposite.
In those, whole servers took 24.4 cores with 6aa15eee, and 24.5 with this build. So fewer frames on slow connections saved nothing that shows here.

## Questions: an eighth of Murmur

Full size has 2,048 cores for 48 groups, generators included. Six groups on 257 cores have the same share, and are the last step before it.

1. Is the peak served on so few cores, and do roles stay put?
2. How long does a cold start take, with followers that keep one connection to control members of one core?
3. What do a dying machine every 10 s, a cut region, an absent control store and a full power loss cost?

### The run

Build 6fbc8490 had 378 nodes on 90 machines of two cores, 18 generators of four, and 2,500 direct clients. None of 451 million answers was wrong.
Six recorders' 437,915 operations passed every check of safety, but one recorder had not finished its last sweep.

**The peak does not fit that share.** Ten generators were over a second late within 36 s, and the worst ended 134 s late. So 55% of reads were served within a second, although 93% of the load was made.
Four cores a generator was my mistake, since five had been marginal for the same load. But the servers had none to give: they counted 119 of their 180 cores busy, and a plain ping took 14 ms at the median.
The clients' times therefore say nothing about the faults. The nodes' logs show this:

- Every shard took writes 24 s after the machines were told to start. For a moment, 65 nodes then wrongly said that they could not reach most control members, probably from dials made before those had started.
- No role changed while the control store was down for 45 s. A few were handed over at other times with no fault.
- After the full power loss, five groups had their sync sets within 17 s of the restart, and the sixth after 36 s. Its new primary was on a machine whose host took half of its processor time. That node needed 8 s to start, and 10 s for one swap.

So full size should not be tried in this shape. It needs cheaper generators, and fewer packets or [larger nodes](reaching-the-nodes.md).

The simulator runs all 3,000 nodes. A node sends 32 frames a second when idle, and 477 at the peak's writes, where one of 63 nodes sends 32 and 416. It has 12 peers, against 11.

## Question: a power loss after three minutes of load

A restarted member now reads its request ids while the recovery waits. Do all shards then take writes within 10 s?

### The run

Build 38e49e20, with 60,000 users and the same burst. Everything lost power after 175 s, and twice more 55 s apart. None of the bench's 76 million answers was wrong.

| Seconds from the restart | First | Second | Third |
|---|---|---|---|
| The sync set is whole | 5.0 | 5.4 | 7.9 |
| Every shard has confirmed a write | 7 | 7 | 11 |
| 99% of reads are served | 14 | 13 | Over 25, when the load ended |

**So two of three keep the 10 s.** The last shard now follows the sync set by 1 to 3 s, where it had taken 6. In the third, the primary's machine was 98% busy, of which its host took a quarter.
In calm, writes took 20 ms beyond their trips, read p99 was 20 ms, and excess lag p99 45 ms.

I took four of the six recorders' files before those had finished, so they end in the middle of a record. The two whole files pass every check of safety. Three cut ones fail `exact-reads`, 21 times in all, for values that nobody is known to have written.
A recorder notes a write only when it ends. All but two of the reads that the check lists came in the last 5 s of a file. Those two saw a value that was drawn just as one session fell silent for the rest of the file.
So I take them for writes that were still open, but the files cannot prove it.

To test that, the same build lost power three more times on new machines, 45 s apart, with 6,000 users. All six files were whole, and their 246,748 operations passed every check of safety.
Every shard confirmed a write within about 7 s each time, and 99% was served after 9, 9 and 11 s. Those losses came after at most two minutes of load.

Seven `CS.SET`s of the recorders stayed unknown through a minute of repeats, although the cluster served for much of it. [The recorder was the likely cause](bugs/far-recorder-never-settles.md).

## Questions: the final design

1. What are the figures in calm, and through a paused head, a paused secondary, a dead primary, a cut region and three power losses?
2. [An earlier build](checks-of-earlier-builds.md#on-separate-machines-under-a-crowd) broke the 10 s in five other faults, which have not run on separate machines since. Does this one?

### The run

Build `0f7cfd9a`, with 60,000 users, for 480 s. [The manual](../docs/scale.md#one-group-on-24-machines) has the figures. The median server was 61 to 65% busy, and the nodes took 12.5 cores.
Six whole recordings of 992,888 operations passed every check of safety. Their write gaps were not judged. The longest was 31 s, for one session from the second power loss on, and was not traced.

Every shard confirmed a write 6.5, 9.0 and 6.6 s after the three restarts. The generators took 10.9 cores while everything was down, against 8.8 in calm.
After the third, about 6,800 writes were shed in 10 s. So were about 2,700 when the deaf region returned. Neither was traced.

The three kinds of cut that had taken 17 to 30 s took 2.6, 4.0 and 7.0. The loss of power by one sync set alone, and the loss of two members' disks, were not run.
The plain cut missed the primary, which the fault before it had moved. Its last figure is the 1.96 s above.

## Questions: where the time goes, and what makes a collapse

At `6e8a7280`, writes never came back after a loss of all power, and one machine shows only a slow recovery. The build is that release with the waits for the lock and for a turn exported, and with profiles.

1. While writes stay down, what does the primary do, and what do its forwarders wait for?
2. In calm, how do the machines' processors divide among the nodes, the network and waiting? That is the [first table of where the time goes](where-the-time-goes.md).
3. How many writes a second can the primary take, and what is confirmed at several times that?

### The run

Build 94c3a64c, with 60,000 users, for 170 s. None of 49 million answers was wrong. The primary's machine was 90 to 94% busy, and [the table](where-the-time-goes.md#before-the-redesign-of-overload) has the figures.
**Writes did not fall to zero this time,** but took 26 s to become prompt after the one power loss, and 36,494 failed. The wait for a turn reached the 4 s at which links begin to break, and the backlog then just cleared.

## Questions: credits, and one claim for a cohort

One machine shows neither the packets' cost nor a real loss of power, and earlier designs passed there and failed here.

1. With members' machines at least 80% busy, is the write gap at most 2 s when a secondary pauses or the primary loses power, with every read served?
2. After each of three losses of all power, are writes back within 10 s, and are 99% of reads and writes in time from 15 s, with no snapshot?
3. At three and ten times what the primary can take, is 90% of that confirmed in time, and the rest refused within a second, with no change of role?

### The run

Build d17262c9, with 60,000 users. The primary's machine was 90% busy in calm, and pings had a p99 of 38 ms. None of 128 million answers was wrong, six recorders' 533,767 operations passed every check of safety, and no snapshot was sent.

| Event | Writes | Reads |
|---|---|---|
| None, for 30 s | 63 ms beyond their trips at the median. 29 ended as `UNKNOWN`. | Excess lag p99 of 93 ms |
| The near secondary's machine pauses | A gap of 1.4 s | None failed, and 99.96% were in time. Excess lag p99 was 930 ms over 13 s. |
| The primary's loses power | A gap of 2.3 s | None failed, and 99.9995% were in time. Excess lag p99 was 354 ms over 15 s. |
| Everything loses power, three times | The sync set was whole after 5.6 to 6.9 s. **Then only 100 to 900 of 4,200 a second were confirmed for 7 to 12 s,** and one shard waited 12 s from the restart. 99% were in time after 19 s, and over 22 s the second time. | 99% after about 15 s. In the third, one generator fell 20 s behind. |
| 44,200 writes a second, for a minute | 11,950 a second were confirmed, and the rest refused in about 0.5 s. No role changed, and all was calm after 1 s. | All served |
| 144,200 | 12,185 a second. Refusals took up to 6 s, but the generators were 1.3 s late at p99. | Down to 83% in time, with the generators |

**The first credits were worse after an outage than the throttles that they replaced.** Every link had an equal share, so the old backlog on some 55 links took most of the primary, while new writes on the usual forwarders were shed. One machine had not shown that.

## Questions: shares that follow prompt writes

The same three, now that links with new writes come first, and clients send new reads before their backlog. And do writes still end as `UNKNOWN` in calm?

### The run

Build 8c85104c, with 60,000 users, on slower machines: the primary's was 93% busy in calm, and the median server 74%. None of 93 million answers was wrong, and no snapshot was sent. **Every target was missed.**

| Event | Writes | Reads |
|---|---|---|
| None, for 28 s | 114 ms beyond their trips at the median. Ten ended as `UNKNOWN`. | Excess lag p99 of 158 ms |
| The near secondary's machine pauses | A gap of 2.4 s | None failed, and 99.996% were in time. Excess lag p99 was 1.5 s over 13 s. |
| The primary's loses power | A gap of 3.3 s. 38 ended as `UNKNOWN`. | None failed, and 99.98% were in time. Excess lag p99 was 573 ms over 15 s. |
| Everything loses power, three times | The sync set was whole after 6.3, 8.2 and 5.8 s. **Hardly a write was in time for the next 10 to 15 s,** and about 100,000 failed each time. | 99% after over 21 s, 18 s and 19 s |
| 100,200 writes a second, from 28 s after the last restart | 6,771 a second were confirmed, often late. The plan moved the primary home meanwhile. All was calm 2 s after. | All served |

After a restart the members' machines were 99% busy, with over four threads of nodes waiting for two cores. The primary took 1,400 to 2,700 writes a second of the 4,200, and each spent 1.5 s inside it.
Few were overdue now, so it no longer works for callers that have gone. But it has less capacity than the load until the followers on its machine have got over their own clients' return, and no rule for sharing can mend that.

## Question: is that worse than the release?

The machines differ by a factor of two from run to run, so the runs above cannot be compared. On the same machines, in turn, what do `6e8a7280` and this build confirm after a loss of all power?

### The runs

Each build ran on the same machines with 30,000 users, and lost all power twice. The primary's machine was not as full as in the last run, and `6e8a7280` did not collapse.
All new builds have the fix for [the answers that were thrown away](credits.md), which had caused the `UNKNOWN` writes in calm. No later run had one.

| Build | Sync set whole, s | Every shard has confirmed a write, s | Writes prompt from, s | Writes that failed |
|---|---|---|---|---|
| `6e8a7280` | 4.3, 5.5 | 7, 7 | 16, 16 | 12,900, 7,900 |
| Credits | 6.6, 5.6 | 12, 8 | 20, 14 | 48,200, 32,000 |
| And no refusal for a flood while a backlog's deadlines last | 4.8, 7.5 | 9, 10 | 16, 16 | 21,300, 27,400 |

In the second restart of `6e8a7280`, one generator was late again from 18 to 26 s.

**On machines where the release recovers, credits were worse, and still fail about twice as many writes.** The queue of new writes stood behind the outage's backlog, which looked like a flood, so most were refused for 7 s.
With the last row's rule they join the backlog, and none failed that was sent 6 s or more after the restart. What remains was sent during the outage, and ran out of its 12 s. The release sends such writes with no limit, which is also what sank it on fuller machines.

**That rule then broke the flood,** which I had feared and tried anyway. With 60,000 users and 100,200 writes a second, writes that had joined the backlog came again as late ones, and so renewed the rule.
A million ended as `UNKNOWN`, refusals took 12 s, and only 6,400 of the 13,600 confirmed each second were in time. The model had no late writes in a flood, and shows it now that it has.

That run went on with faults. A paused secondary cost a gap of 2.4 s, with a handover of the primary, and a secondary's loss of power 1.9 s. Every read was in time through both, and excess lag p99 was 795 and 516 ms against 76 in calm.
Three losses of all power each failed 35,000 to 49,000 writes, and 99% of writes were not in time within 24 s. Six recorders' 414,971 operations passed every check of safety, as had 473,701 in the run before the comparison.

## Question: does the narrower rule keep both?

Late writes now count as an outage's only if they come while the primary confirms none. Are floods refused quickly again, and do restarts keep their gain?

### The run

Build 8d775dd2, with 30,000 users. The primary's machine was 83% busy in calm. None of 72 million answers was wrong, and no snapshot was sent. [The manual](../docs/scale.md#one-group-on-24-machines) has the figures.

It keeps both. In the flood no write ended as `UNKNOWN`, and after the restarts only 61 failed that were sent 6 s or more after one. These are still open:

- 83% of the confirmed writes were in time in the flood, and 90% were wanted. For 12 s after it, as few as 85% of a second's reads were in time, with 688 reattaches in all. That was not traced.
- The last shard confirmed its first write 10 to 12 s after a restart, although the sync set was whole after 6.5 to 7.8 s.
- After the second and third restart, the generator of us-east was 7 to 9 s late, and its host took 55% of its time. So only 70 to 85% of all requests were in time. The other five had 99.999% of their reads in time from 16 s on.

## Questions: roles by load, and cheaper nodes

The last runs were short of processor time, on uneven machines. Batches are now 2 ms apart, followers serve on one loop, and the planner moves roles off contended hosts. One machine has no stolen time and no real packets.

1. On the same machines, how much less busy are the servers in calm than with d6edce03, and how near are lag and writes to the plain pings?
2. Do roles leave the hosts that lose the most time, and then stay, also through floods and losses of power?
3. Are the three rows on faults and floods now met?

### The run

Builds d6edce03 and 0baa0757 ran in turn on the same machines, with 60,000 users. The median server was 51% busy and the primary's 83%. None of 103 million answers was wrong, and no snapshot was sent.
Six recorders also ran, but their files were packed before they had ended, so they were not checked.

| 30 s of calm | Servers' cores | The primary's lock is held | Writes beyond their trips, p50 | Excess lag p99 | Pings' p99 |
|---|---|---|---|---|---|
| d6edce03 | 10.8 | 52% | 37 ms | 61 ms | 45 ms |
| 0baa0757 | 10.2 | 34% | 31 ms | 71 ms | 91 ms |

**Separate machines gained only 5%,** where one machine gained about 15%. Here the primary's batches were already apart, since it waits for a processor, and a server still handles 35,000 packets a second. Those come mostly from the crowd's thin connections.

| Event | Writes | Reads |
|---|---|---|
| The far secondary's machine pauses | A gap of 1.6 s | All in time |
| The primary's loses power | A gap of 1.9 s | All in time |
| Everything loses power, three times | The sync set was whole after about 6 s. Every shard was back after 8, 10 and 11 s, and writes were prompt from 15, 17 and 24 s. | 99% from 14, 16 and 21 s |
| 100,200 writes a second, for a minute | 10,000 to 31,000 a second were confirmed. No role changed, and all was calm 2 s after. | All in time but for 20 s, in which the generators were up to 3 s late |

**The first gauge of contention was useless here.** It marked three hosts of an idle cluster, ten in calm, and 23 of 24 after six minutes, and cleared none. A primary's own work marked its host within 20 s, so the seat went round its region.
One machine had not shown that. The gauge was then changed to count only the time that others take.

## Question: does the second gauge keep still?

It was tuned on the last run's samples, which proves nothing. On new machines, how many hosts does it mark in ten calm minutes, and how often do seats move? And do independent records of failovers and losses of power pass, now that the paths of reads are new?

### The run

Build d50cc964, with 60,000 users. The median server was 58% busy and the primary's 85%. None of 224 million answers was wrong, six recorders' 286,914 operations passed every check of safety, and no snapshot was sent.

**The gauge kept still.** In ten calm minutes it marked one host, the only one that lost 43% of its time to others, where the median lost 4%. That host's followers served as little as 0.38 of the mean.
**The seats did not.** During the preload two secondaries in turn were evicted for slow syncs of 0.2 to 0.6 s, and the first was brought back 45 s into the calm. In the seventh minute the primary handed over to its near secondary, and took its seat back a minute later.
No host was marked then, and the cause was not traced. No write failed, and the longest gap was 0.6 s.

| Event | Writes | Reads |
|---|---|---|
| None, for ten minutes | 39 ms beyond their trips at the median, and 147 ms at p99 | p99 of 34 ms, and excess lag p99 of 88 ms, beside pings' p99 of 21 ms |
| The primary's machine loses power | A gap of 2.0 s | None failed. Excess lag p99 was 156 ms over 14 s, without that machine's followers. |
| Everything loses power, twice | Every shard was back about 10 and 8 s after the restart, but then paused for up to 5 s at a time. 99% were in time from 21 s. 30,000 and 33,000 failed. | 99% in time from 15 and 23 s |

A loss of all power is no better than before. For 15 s after it the primary's region is full, and those pauses are not explained.

## Question: what does a recovering primary spend its time on?

The last run's samples show that the primary had half a core both in calm and after a loss of power. Yet it took 4,200 writes a second in calm, and only 2,400 for ten seconds after the restart.
The logs do not say where the rest went, and one machine has neither the cold disks nor the packets. So this run profiles every node through a loss of all power, and through a crash that keeps the page cache.

### The run

Build 5d8da843, with 60,000 users. Writes were prompt 16 s after the loss of power, and 13 s after the crash. [The journal on recovery](recovering-under-load.md) has what the profiles showed, and three changes.

## Question: do those changes bring a loss of all power within its target?

Build 5d8da843 and the new one run in turn on the same machines, through two and three losses of all power.

### The run

They do. [The journal on recovery](recovering-under-load.md#figures) has the figures.

## Question: is the whole first gate passed?

The members' verdicts on each other have been replaced by one rule. With that, do a dead primary, a paused secondary and floods of up to ten times the capacity meet their targets, with no change of role in calm or in a flood?
Independent recorders check the answers.

### The run

Build 2d115513. The generators started late, the recorders made 2,600 operations a second, and the four fullest machines were 89% busy in calm. The recorders' 1,005,748 operations passed every check of safety.

**The gate was not passed.** In a flood of 100,200 writes a second, the primary took 11,000 to 21,000. That was more than the followers of its own region and the next could apply, and 24 of 60 are too few to make it slow down.
They fell up to 10 s behind, half of those regions' reads were late, and writes were calm only 12 s after the flood. One starved forwarder took its own stall for an outage, and the new rule for backlogs then gave it most of the primary.
The faults came after the flood, with a tree that had not settled and far more to replay, so they say little. A dead primary's gap was 1.8 s and a paused secondary's 1.7, but writes were prompt only 16 s or more after each loss of all power.

## Question: what does a flood need?

The rule for backlogs now also needs a change of the sync set. Is that enough, or must a primary also slow down for a minority of its followers? A trial build does so for a sixth of them, at half a second of lag.
The faults run first this time, with the quicker restart of the control store.

### The run

Neither was enough, and the cause was another: [new links took the flood for an outage](recovering-under-load.md#floods-that-passed-for-outages). Five loads ran on these machines, each with a build that answered the one before.
The last, 4bf65133, had the primary's machine 91% busy. None of its 121 million answers was wrong, and two recorders' 360,386 operations passed every check of safety. [The manual](../docs/scale.md#one-group-on-24-machines) has its figures.

**The first gate is narrowly missed, so no larger run followed.**

| Target | Measured | Cause of the miss |
|---|---|---|
| After a loss of all power, writes within 10 s, and 99% in time from 15 s | 7 to 9 s. From 15, 16 and 15 s. | The primary's half core |
| A gap of at most 2 s, with every read served | 1.8 and 1.9 s. Earlier builds had 1.7 to 1.8 s, and once 2.9 s when the primary died 20 s after its far secondary had been replaced. | That one was not traced. |
| Excess lag p99 within 100 ms of calm | 36 ms more for a dead primary, and 291 ms more for a paused secondary | The gap's 6,000 writes commit at once, and three followers on two cores need up to 0.4 s to apply them. |
| In a flood, 90% in time, refusals within a second, no change of role, calm after 3 s | 84%; but for 4 s; none; 2 s | The first seconds, before the flood is recognised |
| In calm, lag within 20 ms of the pings' p99, and writes 15 ms beyond their trips | 52 ms more; 54 ms | [Waits for a processor](where-the-time-goes.md) |

In the third restart, one generator lost half of its time to its host for 7 s, which is why 99% of reads came only from 15 s. No role changed without a fault in any of these runs, except during one preload and when the planner put seats back. None was calm for ten minutes.

## Question: do seats stay for ten calm minutes?

No run since the [one rule for slow members](one-rule-for-slow-members.md) was calm for that long, and its test for a node's own work has since become stricter. The faults and the flood then run once more, on other machines and with the finished build.

### The run

Build 7e88c30d. The primary's machine was 85% busy, and the median server lost 11% of its time to its host. None of 287 million answers was wrong, and two recorders' 280,297 operations passed every check of safety.

**No role changed in ten calm minutes,** nor in the preload. In the first 500 s, excess lag p99 was 89 ms beside pings' 33, and writes took 44 ms beyond their trips at the median.

From then on, the host of one generator took about half of its time, and it ran up to 40 s behind. So by all six generators, no more than about 90% was in time for the rest of the run, and **the run passes no gate.** The table leaves that generator out.

| Event | The other five generators |
|---|---|
| Everything loses power, three times | 99% of writes were in time from 12, 11 and 10 s, and of reads from 13, 13 and 11 s. |
| The far secondary's machine pauses; the primary's loses power | Gaps of 2.1 s, and every read served. Excess lag p99, by all generators, was 340 and 305 ms. |
| 100,200 writes a second | **It collapsed again.** 47% of the confirmed writes were in time, followers fell 10 s behind, and in the worst second 67% of reads were served. No role changed. Writes were calm 1 s after, and reads 4 s after. |

In the flood, all eight machines of the members' two regions were 95 to 100% busy, and one lost half of its time to its host. So the false outages were one cause of such collapses, and not the only one.
A primary still takes what it can bear itself, and slows down only when most of its followers lag. The one trial of a lower threshold ran before the false outages were fixed, so it should be repeated.

## Question: what delays a gap's writes, and what fills the machines in a flood?

One machine has neither the packets' cost nor real TCP over long, lossy paths. So this run samples the long connections' windows ten times a second through a failover, and profiles every node then and in a flood.

### The run

Build f1b2a065, with the primary's machine 88% busy. None of 51 million answers was wrong. The samples of the windows failed, through a mistake in my filter.

A paused secondary cost a gap of 2.0 s and a dead primary 1.8 s. Excess lag p99 over 14 s was 230 and 155 ms, against 97 in calm. I concluded from those that TCP's windows did not matter, which was wrong: real delay on one machine later showed a reserve lane's burst taking five round trips.

The flood collapsed again, with 95% of reads served and 64% of the confirmed writes in time. The primary confirmed 29,000 writes in two of its first five seconds, and the followers of the two European regions could bear about 9,000.
On those followers the feed held the node's lock for half of the time, but got only 4% of a core, since readers took the processor from it.

## Question: do the three rows hold with those causes removed?

A primary now takes no more than its followers can apply, long links start with large windows, and the control store elects at once after a loss of power. The faults and the flood each get a new cluster, so that neither meets what the other has left.

### The run

Build 2289f121. None of 125 million answers was wrong, and no snapshot was sent.

| Event | Result |
|---|---|
| Everything loses power, three times, with the primary's machine only 76% busy | Writes were back 4 to 5 s after the restart. 99% of reads and writes were in time from 12.6, 11.1 and 11.2 s. |
| The far secondary's machine pauses | A gap of 1.5 s, but excess lag p99 of 614 ms against 70 in calm, and 0.6% of one second's reads were late. Of its region's other three machines, one lost 42% of its time to its host, and two were then 95% busy. |
| 100,200 writes a second, with the primary's machine 88% busy | Five generators had every read served, and 98.7% of their confirmed writes in time. No role changed. |
| The primary's machine loses power, 32 s after that | A gap of 2.0 s, and 496 writes were shed. |

The sixth generator lost over half of its time to its host from before the flood, and ran up to 51 s late. So the last two rows pass nothing.
They did show two faults of the new limit. It fell below the usual load for 11 s, which it had not yet learned, and it outlasted the flood.

## Question: does the first gate hold with those fixed?

The limit now ends once it is no longer filled, and a recruit is fed during the end of the patience with a silent member. Two recorders check the answers.

### The run

Build bea121b6, with the primary's machine 82 to 91% busy. None of 147 million answers was wrong, two recorders' 423,746 operations passed every check of safety, and no snapshot was sent. Every generator kept its schedule.

| Target | Measured | |
|---|---|---|
| After a loss of all power, writes within 10 s, and 99% in time from 15 s | Every shard was back after 6 to 8 s. 99% of writes were in time from 8.7, 10.5 and 11.5 s, and of reads from 12.7, 12.5 and 9.5 s. | Met |
| A paused secondary: a gap of at most 2 s, every read served, and lag p99 within 100 ms of calm | 1.3 s; all; 245 ms against 132 | The lag is missed by 13 ms |
| A dead primary: the same | 2.6 s; 99.996% in the worst second; 141 ms | The gap is missed |
| In a flood, 90% in time, refusals within a second, no change of role, calm after 3 s | 87%; from the eighth second; none; 1 s. Every second had 99.998% of its reads served. | The first two are missed |

**The dead primary's gap** had three parts. Its successor waited about 1.05 s, since a machine that is 91% busy earns slack. The swap took 0.2 s. The last shard of the furthest region then needed 1.3 s more, while the new primary worked off 6,000 writes.
**The flood's miss is all in its first twelve seconds.** 31,000 of the first second's writes were kept and confirmed late. The previous run had had a quicker test for floods, and a better start, but that test shed ordinary backlogs and was removed.
One recorder's session had no write confirmed for the whole flood. The seats had moved during the preload, and the planner put them back in the calm.

## Question: what does the finished build do?

Lateness must now last before it limits the intake, which reacts later to a real flood, and a calm member waits longer for a swamped one. Neither has met separate machines. Each failover also has only one figure so far, so both run twice.

### The run

Build c971d794, with one cluster for all events. The primary's machine was 88% busy in calm, and a tenth of the servers lost over 29% of their time to their hosts.
None of 174 million answers was wrong, two recorders' 500,199 operations passed every check of safety, and no snapshot was sent.

| Event | Measured |
|---|---|
| 100,200 writes a second | 9,350 a second were confirmed, 94.5% of them in time, and 99.9999% of reads were served. Refusals took up to 2.4 s at p99 in the first two seconds, and under a second from then on. No role changed, and all was calm 1 s after. |
| The primary's machine loses power, twice | Gaps of 2.3 and 2.2 s. No read failed. Excess lag p99 was 125 ms against 76 before, and 215 against 111. |
| Everything loses power, twice | Every shard was back after about 10 s. 99% of reads were in time from 14.5 and 11.6 s, and of writes from 18.5 and 17.6 s. |

The two pauses missed their aim, since the planner had moved the far secondary off that machine, which was contended. They hit only followers, and that region's writes stopped for 1.4 and 1.7 s.
The losses of all power came after the second failover, so the primary was on a machine that was 93% busy in calm and lost 30% of its time to its host.
The recorders, which write little, once had no write confirmed on one shard for 32 s of the flood. That was not traced. The generators' longest gap was 1.9 s.

**The first gate is not passed, so no larger run followed.** Floods no longer break reads, and a loss of all power met its target in two runs of three. A dead primary's gap was 2.04 to 2.6 s in the last four trials, and a steep flood's first refusals are late.
A gap of 2 s leaves no room on these machines: about 1 s passes before a busy primary is given up, and less patience would replace healthy ones. What remains is the new primary's backlog, which it works off with 0.4 of a core.
