# A crowd on the primary kept writes down for good

Status: fixed, as far as one machine can show.

**Found by** a run on separate machines. After a power loss under 2,000 clients the sync set was whole in 7 s, but nine writes in ten then failed for as long as the run lasted.

**How it showed.** The primary had 2,500 connections, used a third of a processor, and confirmed 400 writes a second, each of which took 2.6 s inside it. Its links' round trips were normal.

**Cause.** This is inferred from those figures, a profile and the code. All connections' writes shared one place among those who wait for the engine, but not those that had waited for their rows, which after a restart
are cold. Nor did new connections, or reads that want a proof. So up to 2,500 goroutines queued for the lock, and an acknowledgement waited behind them all. The other writes got one step of at most 512 in each such round,
and from only four connections if their frames were large. They were read after their deadlines, so no probe through a forwarder got through either, and the crowd stayed.

**Fix.** Everything that any number of clients may want of the protocol goes through one line, and shares its steps. A thin connection gives up its turn while it waits there.
A write that is past its deadline is refused before its rows are fetched.

Steps are too cheap on one machine to show the collapse. In one run each of `BenchmarkCrowdOfColdWriters`, side by side, 9,400 writes a second became 12,500, and a bystander's median went from 79 to 40 ms.

**Test.** `TestACrowdsWritesTakeFewSteps` covers the line. No test shows the collapse.
