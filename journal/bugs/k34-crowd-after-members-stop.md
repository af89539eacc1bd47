# Under a crowd, writes stay late after all members resume

Status: open.

The project's crowd test found it. All three members stop for 7 s, and 5 s after they resume, fewer than 99% of writes are answered within a second.

Four causes are fixed. Clients searched during the stall, so the forwarder now [tells them to stay](../finding-the-way.md). Forwarders dropped their links after 4 s, and handed every write back
after 3 s, so the members woke to handshakes and repeats. They now keep both. The primary took one frame in each step, and [could not catch up](crowd-on-scant-processors.md).
And a member that wakes now lets few clients in for 2 s.

With the servers on three processors of a busy machine, writes were in time again 2 s after the members resumed, and none failed. Before the last three fixes it took 5 s, and about 3,800 failed. Each is one run.

What remains is that on two processors of a busy machine, the usual load alone is too much. The test then fails before the stop too. Keeping the links and writes without sharing steps did not help there.

## Where the time goes

This is one profile of the test, sampled 500 times a second. The crowd took 1.0 to 1.3 processors, but others than the servers' two.

| The 25 servers | With no load | Before the stop | In the 6 s after it |
|---|---|---|---|
| Processors in use, of 2 | 0.71 | 1.85 | 1.96 |
| Frames from other nodes, with their steps | 20% | 31% | 30% |
| Clients' requests and their answers | 5% | 18% | 17% |
| Go's scheduler and monitor | 44% | 20% | 15% |
| The test's emulated links and polling for faults | 10% or more | 9% or more | 10% |
| Accepting TLS handshakes | | | 2.5% |
| Reads that wait for a proof | | | 3% |

So the recovery is ordinary work, and handshakes and waiting reads are a twentieth of it. The stop leaves 14,000 writes. To be in time 5 s later, the cluster must do over twice its usual rate, on processors that the usual
rate fills to 92%. Only larger batches make that possible at all. This is no proof of a floor for every design, but what would help is cheaper ordinary work on every node, and no rule of the recovery.

Larger batches were tried. Late writes wait an eighth of their delay between batches, up to 24 ms. These are the shares of writes in time, in runs on a shared machine:

| The wait | Runs |
|---|---|
| As it is | 64%, 77%, 10%, 98%, 49%, 62% |
| Up to 100 ms | 99.7%, 53%, 100%, 0%, 99.9%, 0% |
| A quarter, up to 250 ms | 0%, 11%, 0% |

Neither passes every time, so the wait is unchanged.

One rule does help: new writes now [go before the backlog](../after-an-outage.md). The bug has still shown in one run of two since, and the usual load still takes 90% of its processors.

Most of the rest was [threads that interrupted each other](../full-machines.md). Since nodes take turns, the test has passed five times in five, with every write in time. It stays marked, because on a much slower machine the usual load would not fit.

## Two more trials

As written, the test showed the bug in one run of four, with 57% of the writes in time. So the trials ran a copy with 2,800 writes a second, and as many reads. The builds alternated on the same processors of a busy host.
Two runs are left out, since writes went on during their stop.

| Build | Writes in time, 5 s after the stop | Writes shed in those 5 s | Clients' questions to forwarders |
|---|---|---|---|
| As it is | 100%, 88.0%, 99.2%, 98.9% | 0, 1,020, 1,636, 726 | 3,900 to 6,200 |
| A client [asks its forwarder less often](crowd-on-scant-processors.md) | 99.2%, 99.9%, 100% | 732, 489, 1,535 | 2,100 to 2,400 |
| The backlog yields more to new writes | 100%, 100%, 100% | 304, 176, 0 | 5,700 to 6,200 |

The first change is within the spread of the runs. In the second, a late write earned no room once it had queued for 200 ms, where it now earns at least a quarter of a place. It was forced out with 2 s left, and not 4 s.

That helps new writes, and the late ones pay for it. In one run of each build at 3,500 writes a second, the median write from the stop took 10.3 s against 7.9 s, and the slowest 11.1 s against 8.8 s. It then also shed more, 2,855 writes against 1,054.
It fails `TestAFailoversWritesWaitLittleLongerThanItLasted` and `TestArrearsLeaveAsFastAsThePrimaryHasRoom` too. So it would trade a few slow seconds for writes that wait over 10 s, and neither change was kept.

`TestCrowdIsServedAfterAllMembersStop` is marked as expected to fail.

With [credits](../credits.md), one run had every read and write in time 5 s after the stop, and none failed. In another the servers shared a processor with the disk's interrupts, fsyncs took 1 to 2 s, and no write was in time even before the stop. It stays marked, since the usual load nearly fills the two processors, and a slower host would fail it.
