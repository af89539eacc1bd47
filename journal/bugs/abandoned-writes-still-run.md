# A woken node still ran abandoned writes of busy, new and deep connections

Status: fixed.

The tester of [the first fix](woken-node-runs-abandoned-set.md) paused a follower again. With ioredis and 40 tasks, all 40 keys went back. So did the key of a `redis-cli` that had connected during
the pause, and 18 keys of a pipeline of 1 MB. A cut did the same to pipelines of 200 KB.

Each connection judged by its own gaps. It excused a pause that began while it ran a command, and counted nothing from before it was accepted. It also looked for the hang-up only once,
when that could still be in the client's kernel behind unsent data.

| What stood still | How the node now knows |
|---|---|
| The node | The server has a pulse of its own. A lane also asks before each request. |
| The node and its clock | Another host's answer shows it (F5). A write waits for one if its client has hung up, or if it is the first to come in a full buffer. |
| A connection that was not yet accepted | The kernel tells its age. |
| A connection that ran a slow command | Only a wait for the client to take its replies is excused. |

Then the connection reads ahead for as long as each wait brings more input: up to 64 MiB after a pause, and 8 MiB or 0.3 s after a mere gap. A client that has given up stays so.

The costs are a system call for each window of writes, and a ping to a near host at the start of a large pipeline. The first write after a pause waits 20 ms. A client that closes its sending half
after a gap or a command of 2.5 s has its remaining writes refused, now also if they are many. A gap before a connection's first reply causes no reading ahead, so `slow-program | nc` works as before.

A sighting (R6) served for that answer at first, and let a write through in 3 runs of 20. It can come from a host that was never asked before, whose clock then shows nothing.
The engine's own notice of a late step was not used, since an engine that is only swamped would then refuse writes.

A hang-up beyond that reach still counts as [lost](k19-pools-and-resends.md). So does one that is still on its way when a write starts, if the node has yet to learn that its clock stopped.

`TestAWriteThatItsClientGaveUpDoesNotRun`, `TestAHangUpIsFoundBehindALargePipeline`, `TestAPauseStopsTheWritesThatHaveNotLeft` and `TestAWriteThatWasGivenUpInAHiddenPauseDoesNotRun` show it.
