# A window at the forwarder, and a ration at the primary

[Credits](credits.md) have since replaced the throttles on writes that this entry describes.

Each figure is one run under TLS on a shared host, whose hypervisor at times took a third of its time.

## The problem

A forwarder [bounded its queue](floods.md) only once it had seen a flood stand for half a second, and only by refusing new writes. By then several seconds of writes lay in the primary's sockets, where nothing can pass or shed them.
Its gates for single shards also shed ordinary writes whenever a recovery left 100 ms of queue.

| Option | Verdict |
|---|---|
| Keep clients to a share of a late node's time | [Tried before](floods.md#five-times-the-peak). It lengthens the queue, and sheds nothing. Not tried again. |
| A window that each answer moves, as in TCP Vegas | On full processors, or with a slow disk, delay does not fall with the window, so it closes. Not built. |
| Writes that overflow the window become [late ones](after-an-outage.md) | In a flood they would wait for eight seconds, and then be refused or leave all at once. Not built. |
| **A window that follows the answers' rate, with a queue before it** | Chosen. Outside a flood it changes only where writes wait. In one, the forwarder sheds those that have waited for 300 ms, which undoes the flood's first second. |

The window replaces the forwarder's gates. A shard with few open writes goes past it, so a hot shard queues only for itself.

## Through forwarders

24 nodes in six emulated regions share two processors. 300 clients make 2,000 reads/s, and go from 2,000 to 27,000 writes/s for 12 s. Both builds [take turns](full-machines.md).

| Build | Most answers are in time from | Answered in time then, each second | Reads within a second, in the worst second | Failed reads | Changes of role |
|---|---|---|---|---|---|
| Before | The 8th second, and not steadily | 1,100 to 8,800 | 80% | 250 | 0 |
| The window, while the hypervisor was busy | The 6th | 2,300 to 5,000 | 100% | 0 | 0 |
| The window | The 4th | 4,300 to 8,700 | 100% | 0 | 0 |

I did not find this rig's peak by itself. The earlier build answered about 8,000 a second in the flood's second half, and the last run 6,500, so the window probably costs a fifth of the rate. That is the time in which the followers now keep up.

The second run shed 84 writes of the usual load before its flood. The usual rate was learnt only from answers that met no queue, and there had been none. It is now learnt from any load that is no flood.
My first version also counted late writes against the window, so that a backlog held up new writes. `TestANewWritePassesThoseThatAnOutageLeft` caught that.

A single burst over a long link now takes more trips, since only 1,024 writes leave before the first answers.

### The window's own queue is no flood

A forwarder that got a large load at once kept it waiting while the window grew, and took that queue for a flood. Where a write took 400 ms beyond its trip, the window could not grow at all, and then closed.
A flood now also needs a queue at the primary, beyond the least delay that any write has had there, and the window allows for that delay.

These are the shares shed in the first 20 s, in the model of `window_test.go`, with a primary that could take twice the load.

| Trip | Further delay | Writes/s | Before | With the mean delay at the primary | With the least, as chosen |
|---|---|---|---|---|---|
| 450 ms | 5 ms | 20,000 | 24% | 0 | 0 |
| 300 ms | 200 ms | 10,000 | 41% | 0 | 0 |
| 450 ms | 200 ms | 10,000 | 67% | 9% | 0 |
| None | 400 ms | 5,000 | 82% | 0 | 0 |

The least delay is never forgotten. I tried measuring it anew after each pause, but an outage's backlog would then pass for the primary's nature, and a flood that followed would be answered late for good.
So a load that rises only after a disk has become that slow is still shed, down to about the usual one.

A new primary also had no usual load, so a slow start made any load a flood. It now inherits the last primary's.

## Straight to the primary

Three nodes and the control store share one processor, with no follower. 1,000 clients make 1,000 reads/s, and go from 500 writes/s to a flood for 12 s. At 20,500 a second, nearly all were answered in time, and none was shed.

The node cannot see how old a write is. But it goes round its connections and takes all that each holds, so it sends a job of its own round too, and times that. While a round is long, it takes only each connection's newest writes.

| Build | Offered/s | Answered/s | Within a second | The usual load is served again |
|---|---|---|---|---|
| Before | 40,500 | 22,000, mostly after 6 to 12 s. Most of the rest ended `UNKNOWN`. | None from the 6th second | Not within 4 s |
| The ration | 40,500 | 16,000 | 8,500 | After 2 s |
| And clients stay with a primary that still confirms | 50,500 | 10,500 | 6,900 | After 1 s |
| **And a rationed connection gives up its turn before it waits for a step** | 70,500 | 26,000 | 15,500 | After 1 s |
| The same, with a share that is steered from round to round | 70,500 | 21,000 | 17,500 | After 1 s |

The last row is the commit "admit: steer the refused share from round to round", which was reverted. It was calmer, but took seven seconds to get back to the peak.
Without the fourth row's change, a round took up to 10 s while 30,000 writes a second were read: connections with large frames held all four turns while they waited behind those with small ones.

The ration at first took any long round for a flood. `cascade verify` then had a write shed while 600 shards were handed over on busy processors, most likely behind one slow step. A round now counts only if 100 clients have sent
2,000 writes in it, and a forwarder sees no flood until its window is full.

The table flatters the ration, since each row is one run. Two more runs of the chosen build had about 3,200 and 7,700 writes a second in time after the first second. Three with the stricter test for a flood had 550 to 2,800, and 12,000 to 14,000 answered.
The host was busier then, and I did not find whether the stricter test is to blame. In the bad runs the primary gets only a third of the processor. A trace of one showed clients moving to the secondaries, where their repeats cannot be shed. Keeping a client with a silent primary, when its probe through a secondary is confirmed by that same primary, is untried.

The chosen share swings, since clients that are refused together fall silent together. In single seconds, from 3,700 to 39,000 writes were in time. Runs at 100,000 a second nearly filled the generator's processors, and show little.

### A share at the client

I tried to make the clients pace themselves. After a refusal, each kept only as many writes in flight as the primary had let it keep ("route: keep a share of writes in flight to a flooded primary"),
and then also made no search ("route: search no other way while the primary sheds a flood"). Both commits were reverted.

The rig is the same, with 50,500 writes/s offered for 12 s, and its peak was about 19,000. The host's load average was 30 to 80. Each figure is one run.

| Build | Answered within a second, each second | Requests that ended `UNKNOWN`, in thousands |
|---|---|---|
| As chosen above | 1,300, 5,700, 1,000 | 33, 0, 50 |
| A share | 3,800, 1,400 | 0, 274 |
| And no search | 2,800 | 204 |
| And rationing from a round of 250 ms | 4,500, 19,100, 2,700 | 0, 0, 234 |

So the peak can be held, but was once in three runs. The bad runs left more writes `UNKNOWN` than before. The last build also shed 7% of a load of 12,500 a second, all of which the chosen one answered.

In a bad run with the share, the primary spent 15% of its time on handshakes, and served as few as 150 batches of new writes a second. The secondaries' share of the processor rose from 38% to over 50%.
The likely cause is that the first round passes the 750 ms after which a client dials another member, before any refusal has reached it. Its writes then come back as repeats, which are never shed.
What is left to try is to tell clients early that the primary is only busy, without refusing anything.

### Where the time goes

Here three spinning processes share the nodes' processor, so that the primary gets about 30% of it. 70,500 writes/s are offered for 12 s, and usually 15,000 to 25,000 are answered. The host's load average was about 90, and its disk was shared.

Counters on the primary showed two waits. A write took 300 to 700 ms from being read until its step, on top of its time in the socket. It then took 100 to 1,000 ms to commit, and at times nothing committed for 1.2 s.
In a trace, the log's writer waited 674 ms for its next segment to be prepared, and the secondaries' answers waited up to 416 ms for the engine's lock.
**Such a stall passed for an outage, whose backlog is excused.** So the primary took every write for the next second. A stall now ends no ration that has begun.

| Build | Answered within a second, each second | Runs with a change of role | Most `UNKNOWN` in a run |
|---|---|---|---|
| Before | 3,800, 6,200, 600, 6,300, 6,400 | 2 | 130,000 |
| **No stall ends a ration** | 3,100, 6,100, 10,300, 7,800, 4,800 | 1 | 1,200 |
| That, and clients' steps yield to all other work after each 512 writes | 5,300, 4,800, 2,400 | 2 | 22,000 |
| That, and a quota for each client in place of a share, steered to rounds of 400 ms | 6,900, 2,300 | 1 | 72,000 |
| The quota, and a client stays while the primary's machine has acknowledged its writes | 8,300, 4,900 | 0 | 0 |

The builds ran in turn. The second row was kept because its cause was seen, although its gain is within the noise. The other three were committed and reverted. The last has had [more runs](#more-runs-of-the-quota).

The third row bounds the clients' share of the primary's time. I had guessed that their steps, each of which wakes the next, kept the log and the peers off Go's one processor. But commits stalled with the yield too.
Repeats were not the cause either: one bad run had none, and under 3% of its writes came through secondaries.
The takeover whose log I read said that the primary's disk or network was slow. So the target of 90% of the peak with no change of role is still missed.

### More runs of the quota

Those two commits were applied again, on the same rig, with folders in memory and a host whose load average was about 110. Each figure is one run.

| Build | Answered each second, however late | `UNKNOWN`, in thousands |
|---|---|---|
| As chosen | 5,200, 13,300, 9,800, 2,900 | 419, 0, 0.5, 589 |
| The quota, and a client stays | 5,900, 6,200, 8,300, 400, 6,100 | 0, 0, 17, 703, 333 |
| A client stays, with no quota | 8,000, 6,100, 1,200, 10,300 | 139, 428, 695, 6 |

No run had a takeover or an eviction. Every build collapsed in some runs, so neither change was kept. The quota's first three runs alone would have passed for a cure.
