# A planned restart made redis-py apply part of a pipeline twice

Status: fixed.

**Found by** the tester of clients.

**How it showed.** Eight clients sent pipelines of 300 `INCR`s to a follower that got SIGTERM. Up to seven of their counters were too high, with no error.

**Cause.** The node answered the commands of one read, and closed with the rest of the pipeline in its socket. redis-py then sent all of it again.

**Fix.** If a connection of redis-py or go-redis has just written and has input unanswered, a closing node takes in its input until it pauses for 0.1 s, and answers that. All eight counters were then exact.

Once one of its writes is refused, so are the reads behind it. Across regions those used to take until the node closed the socket, with the same result.

The first version did this for every client, and gave ioredis's callers errors for commands that it would have sent again exactly once. The second also waited when all input was answered. It then took the client's next pipeline, and refused that half-way.
The third did not wait if the signal came in the middle of a command, as the tester of that version showed with large values on a slow link.

**Cost.** Such a connection closes 0.15 s later or more. Writes that cannot start within a second of the signal get `UNAVAILABLE`, where the client used to send them again.
A library that gives no name, such as redis-py 4, is closed as before. So is a pipeline whose pieces so far are all answered, as can happen with Python's threads. Those are [still sent again](k19-pools-and-resends.md).

[A later fix](stop-cuts-pipelines.md) covers those two cases, no longer refuses the reads behind a refused write, and lists the tests.
