# A planned stop cut a very long pipeline, so its `INCR` counted twice

Status: fixed.

**Found by** the tester of clients. The last release has it too.

**How it showed.** redis-py sent an `INCR` and then 80 MB of large `SET`s, or 300,000 small ones to a node. The server got SIGTERM and closed before the last reply, so redis-py sent all of it again.

**Causes.** A connection whose backlog was full read no more, and took that for the client's silence. And a timer closed every socket after 7.5 s, also under a client that was still reading hundreds of thousands of refusals.

**Fix.** A connection that lacks room runs what it has, and looks for the pipeline's end again afterwards. The timer spares a connection that has written for as long as its client takes replies, with no pause of 2 s, for up to 20 s more. `CLIENT KILL` has the same rules.
Pipelines of 80 MB at a gateway, and of 150 MB or 500,000 commands at a node, then counted once. Those stops took 4.0, 5.2 and 12.9 s on two cores.

**Cost.** Such a client can hold a stop for up to 28 s, and a second signal ends it at once. The manual gave ten at most, but its promise that no `INCR` counts twice cannot be kept in less time than the client takes to read. The pipeline must still arrive within 5 s, and beyond its first 32 MiB it may arrive only as fast as the server runs or refuses it. One that takes longer is cut, as by [a crash](k19-pools-and-resends.md).

**Tests.** `TestAClosingServerTakesAFullBacklogForNoSilence` and `TestOnlyAWriterThatTakesItsRepliesGetsOvertime`.
