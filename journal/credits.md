# Credits in place of four throttles

Unless a table says otherwise, each figure is one run with TLS and six emulated regions on five shared processors, with the three members held to a share of a core by cgroups.
The runs under "What each change gains", "Direct writers" and "Calm", and the floods of 60 s, kept their folders in memory. The host's speed varied by a factor of two, so only large differences count.

## The problem

On 24 machines whose members were 90% busy, writes never came back after a loss of power, although the load was half of what the primary could take. It logged nothing and answered no status.
So the first change only measured: the waits for the lock, a step and a turn, the steps' lengths, and the fate of writes.

The next run on those machines did not fall to zero, and nor did any run on one machine. But it showed the mechanism. While writes were late, for 26 s, peers' steps held half of the lock, a turn took 3 to 4 s at p99,
and a quarter to a third of the writes that the primary read were past their deadlines. A forwarder gives its link up after 4 s without progress, which is probably where the earlier run fell.

The [window](forwarders-window.md), the [arrears](after-an-outage.md), the [test for a flood](floods.md) and the [ration of tries](tries-for-a-cohort.md) were each for one forwarder, and assumed that there are few.
After an outage 30 to 60 followers forward. A ration at the primary covered only crowds that write directly.

## The design

`internal/protocol/credit/doc.go` describes it. These were the options.

| Option | Verdict |
|---|---|
| The primary reads everything, and refuses the excess | At ten times the load it would spend most of its time refusing. It is kept only for crowds that credits cannot hold. |
| The primary measures its queue, and grants whole windows | On a starved node the queue lies in sockets, where the primary cannot see it. Only the sender sees the whole delay. Not built. |
| A window of the writes confirmed in the last round trip and 400 ms | Built, and dropped. See below. |
| **The sender steers its window by the wait for the step. The primary says how much of the delay was the commit, and shares out a fixed number of spare credits.** | Chosen. |

## What failed on the way

The model is that of `credit/model_test.go`, whose primary takes 4,170 writes a second.

| Version | What happened | Change |
|---|---|---|
| A count of recent confirmations | A link's whole window came back in one bunch and left again, so it never shrank. In the model, 527 writes a second were in time at five times the capacity. | Each confirmation scales the window by the kept delay over its own. That gave 4,169. |
| The whole delay counted | The windows closed, probably for a slow shared disk. In one second, members that had time to spare confirmed 381 of 1,454 writes. | The commit's time is left out, up to a second. |
| A client shed three writes for each refusal | The crowd fell silent together, and a link's writes in flight swung from 200 to 1,900. At 24,000 a second, 12,700 were in time. | It sends two for each confirmation. With a quicker test for a standing queue, that gave 15,300. |
| One set of spare credits | Beside 1,000 direct clients, a forwarder got the share of one, and its writes timed out. | Nodes and clients each have a set. |
| Any growth of the queue began a flood | A backlog that trickled in, or a forwarder's own stall, shed a tenth of the new writes beside an idle primary. | Late writes are no growth, and a write that has a credit is never refused for its age. |
| Equal shares for all links | On 24 machines, 100 to 900 of 4,200 new writes a second were confirmed for 7 to 12 s after a restart, which was worse than before. A cold primary took 3,500 to 5,400, mostly the backlog of the many stand-ins. In another restart it was so starved that all windows closed, and it took 800. | Shares follow the square root of a link's prompt writes, and the nodes' windows together have a floor of 2,560. |
| 1,536 spare credits in place of that floor | They add to a full queue too. At twice the model's capacity, 3,937 writes were in time, and at 1.1 times 3,686. | With the floor, and refusals after 150 ms in place of 200, it was 4,143 and 4,038. |
| Any write of over a second lost its link weight | A link with a long queue got ever less, and callers that each wait for an answer timed out. | Only writes of a backlog do. |

I had seen the equal shares in a local run, and judged them harmless because the backlog soon drained. The larger cluster has three times the backlog and twice the links.

## What each change gains

54 nodes serve 1,500 writes a second from 600 clients, and the members have 0.15 cores. Everything is killed, and started again after 8 s. Each of the last three rows leaves one change out.

| Build | Sync set whole after | Writes in time in seconds 15 to 30 | The last second with under 95% in time | Writes since the restart that failed |
|---|---|---|---|---|
| The old throttles, on six processors and a disk | 12.8 s | 64% | About 22 | 7,600 |
| As chosen | 11.7 s, 9.4 s | 83%, 96% | 22, 18 | 11,200, 8,800 |
| Nearly that, at a quicker moment | 6.5 s | 100% | 12 | 1,500 |
| No credits, and no other bound | 9.3 s | 73% | 26 | 2,000 |
| A place in the lock's queue for each peer | 11.1 s | 80% | 20 | 10,600 |
| Forwarders take turns | 10.0 s | 89% | 20 | 8,700 |

So credits bring new writes back about 8 s sooner after the repair, and pay for it with refusals: without them nearly every write is confirmed, however late. This load cannot collapse in 30 s, which hides their main gain.
The shared step and the missing turns show no gain here, beyond the noise. They are kept because they bound the two waits that were seen on 24 machines.

For about 7 s after the repair, the backlog still takes half of so small a primary, and 40 to 55% of the new writes are refused. Letting late writes steer their windows to a shorter queue is the next thing to try.

## Floods

Six forwarders write to members with 0.15 cores, which take about 4,500 writes a second.

| Build | Offered for 60 s | Confirmed | In time | Refusals, p99 |
|---|---|---|---|---|
| The old throttles | 37,500 | 4,530 | 3,690 | Not measured |
| Credits, before the floor | 37,500 | 4,460 | 3,430 | 0.5 s |

So a steady flood through the usual forwarders gains nothing, since the old throttles were made for it. A collection of garbage stops such a member for most of a second, which is probably what makes a fifth of the writes late with either.
With 0.35 cores and 24,000 offered, 15,300 of 15,500 were in time in the second five seconds. On 24 machines, 44,000 offered gave about 12,000 a second, against 14,300 in an earlier run at 34,000, with refusals after 0.5 s.
In nearly every local run the primary handed over once, with either build. A cgroup's quota looks like [a fuller machine](whose-load-it-is.md).

## Direct writers

1,000 clients wrote straight to a primary with 0.4 cores, and 8,000 a second were all in time. At 40,000, 11,800 were for the first five seconds, and all the rest were confirmed late or refused.
Once the primary had handed over, 8,200 were in time, and refusals took 1.4 s at p99. With 0.2 cores, where 2,000 writes a second already filled the members, only an eighth of the confirmed writes were in time, and a third of all timed out.
That run was before nodes had their own spare credits. Each client has at least one credit, so the model keeps only about 72% of its capacity in time with 1,000 links.

## Calm

Six nodes on five processors, in one region, ran alternately before and after the first version.

| Load | Before | After |
|---|---|---|
| 512 writers, each second | 53,700, 69,900, 68,700 | 67,900, 58,900, 64,600 |
| 4,000 writes a second, median in ms | 0.64, 0.90, 0.86 | 0.94, 0.88, 0.74 |

## Answers that were thrown away

On 24 machines, 34 of about 450,000 writes ended `UNKNOWN` with no fault, four to ten of one forwarder at a time. The queue and the workers were suspected first, and neither drops a write.

A repeat that has a receipt is confirmed in the step that takes it. Its time to the commit was the step's start less a later reading, so it was below zero. The codec checked that while it encoded the grant,
and a failed check emptied its buffer, which held the link's earlier answers. A link is told a new time only after a change of 20 ms, so clusters with quick commits hid this.

That time now stops at zero, and no check empties an encoder's buffer. With three nodes, 25 ms added to the primary's syncs, and 8 of 40 writers repeating one id each for 6 s, three runs left 64, 26 and 32 writes unanswered.
Three runs after the change left none.

## Left out

- **A secondary that is the bottleneck.** Its delay counts as the commit's, up to a second. So a flood is then bounded, but its writes are late. That was not measured.

## A queue behind an outage is no flood

On 24 machines, new writes queued behind an outage's backlog and were refused as a flood. They now join the backlog until its deadlines have passed.
That cut the writes that a restart fails from 32,000 to 48,000 down to 15,000 to 27,000. [The runs](rig-runs.md#question-is-that-worse-than-the-release) have the comparison with `6e8a7280`, and a first version that broke floods.

## A second reading

The package was read again for the three costs that [24 machines](rig-runs.md#question-does-the-narrower-rule-keep-both) had shown. Two of them could be repeated in the model, so the figures here are the model's, and not those machines'.

**A stop within a flood was taken for an outage.** After 800 ms without a confirmation, the whole queue became late. Late writes get one credit in eight, so at most 87% of the confirmed writes could be in time,
and the machines had shown 83%. The flood now outlasts a stop, and refuses late writes too, unless they are repeats or an outage's.

| Five times the capacity for 60 s, with a stop every 10 s | Confirmed in time, before; after | Refused after more than a second | Timed out |
|---|---|---|---|
| No stop | 99%; 99% | 0; 0 | 0; 0 |
| Of 0.9 s | 85%; 91% | 18; 0 | 0; 0 |
| Of 1.5 s | 73%; 91% | 36,070; 0 | 937; 0 |

The rest were in flight when the primary stopped. The model was calm within a second either way, so it does not show the 7 s. A backlog of late writes at the end of the flood would explain them.

**A backlog starved beside a primary with room.** A full machine delays every write, however few there are. The windows take that for a queue and close. New writes had a floor for that case, and late ones had none,
so they got about one credit for each link. The table has an outage of 8 s, and then 7 s in which each write is delayed by 400 ms. Each cell gives the writes of the backlog that failed, and the new ones that took over a second.

| Writes a second; links with the backlog | Before | **Three quarters of the floor, after an outage** | All of it, and at least 16 for each link, at any time | No credits |
|---|---|---|---|---|
| 1,500; 6 | 4,690; 35 | 0; 53 | 0; 898 | 0; 4,213 |
| 1,500; 60 | 2,020; 1,781 | 0; 3,444 | 0; 4,589 | 0; 4,186 |
| 2,500; 6 | 8,173; 3,068 | 5,716; 2,973 | 1,870; 6,168 | 216; 16,595 |
| 2,500; 60 | 7,376; 5,337 | 1,729; 7,546 | 17; 10,784 | 216; 16,566 |
| 4,200; 60 | 21,675; 17,718 | 15,995; 18,161 | 8,063; 19,592 | 3,964; 53,785 |

So some of the cost is the design's: a write that is served ahead of an older one lets that one fail. A larger share fails fewer, and makes more new writes late, which is what the first credits did on 24 machines.
With four fifths of the floor at any time, a backlog that came in slowly made one link refuse its new writes. With four fifths after an outage only, under 95% of new writes were confirmed at a slow primary. Tests caught both.

Three smaller faults were found by reading:

- A late write that had already ended used up the late writes' turn.
- One write with a deadline of 60 s could put off every refusal for that long. The limit is now 15 s.
- Writes that became late in the queue, because their primary had stopped, did not count as an outage.

Nothing in the package explains why the last shard came back 2 to 3 s later than with `6e8a7280`. Once any write is confirmed, no rule here holds one shard back.

## A primary that takes nothing in

Such a primary has no write that waits for a commit, so its turn never ended. A rule in the primary itself would have to know every place where a write can wait unseen, so the senders are the witnesses.
A secondary takes over when its own forwarder has had no answer for 3.5 s, and no entry with a request has come from that primary. A flooded primary logs thousands.

I expected clients to try a secondary by themselves. But a forwarder tells them that all is well while every member answers its other questions, so that a crowd stays away from busy members.
So a forwarder that has had no answer for a second now sends one probe through a secondary, on a connection that is already open. With a primary that dropped every write, the next one was confirmed after 4.9 to 5.6 s, in three runs.
