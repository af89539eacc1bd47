# A planned restart made clients count an `INCR` twice, for the third time

Status: fixed.

**How it showed.** In three regions, eight redis-py clients sent a far follower pipelines of one `INCR` and 100 `GET`s of absent keys, or 30 `CS.GET`s. After SIGTERM the stop took 6 s,
and all eight counters were one too high, with no error. `7647529` stopped in under a second with exact counters.

**Cause.** Three rules failed together.

- The node stopped its protocol, to record an orderly stop, before it closed its Redis ports. Its copies then got no proofs, so each read waited and was forwarded by itself.
- When time ran out, the server closed the sockets at once, with commands unanswered.
- It waited for the end of a pipeline only from two named libraries, and only if some input was unanswered.

The two earlier fixes had each made one kind of read cheaper during a stop: [those behind a refused write](rolling-restart-doubles-pipeline.md), and [those of absent keys](stop-stalls-reads.md).

**Fix.** A stopping node answers every command that it has taken. Both special cases are gone.

- The Redis ports close after the node has handed its roles over, and before its protocol stops.
- When time runs out, the remaining commands get errors, and clients have 2 s more to take their replies.
- A connection that has just written is closed only after a silence, unless its library is known to resend nothing but unanswered commands.

In one run of each form, the stop then took 0.8 and 1.0 s, and all counters were exact.

**Cost.** The orderly stop is recorded only when the last Redis command has ended, which can take 5.5 s, or 7.5 s with a client that does not read.
A connection that has just written closes 0.15 s later, and may have one more pipeline taken. One that never pauses, from a library other than ioredis and node-redis, gets `UNAVAILABLE` for its last second of writes, where it used to be cut off.
A pipeline that is still arriving a second after the ports close, or that pauses for over 0.1 s, was still cut, until [those limits were raised](planned-stop-doubles-a-pipeline.md).

**Tests.** `TestAStoppingNodeKeepsItsCopiesUntilItsLastReply`, `TestAClosingServerAnswersAPipelineThatOutlastsIt`, `TestAClosingServerTakesTheRestOfAPipelineWhereverItWasCut` and `TestAClosingServerAnswersTheRestOfAPipelineThatWouldBeSentAgain`.
