# One large write makes a planned stop refuse clients for 1.5 s longer

Status: open.

**Found by** the tester of clients, as part of [a wider bug](slow-stop-fails-other-clients.md). It came with [the fix for pipelines that a stop had cut](planned-stop-doubles-a-pipeline.md).

**How it shows.** A client has just written over 1,200 bytes when its server gets SIGTERM. The server closes its ports, and exits up to 1.5 s later than the last release did. A standalone client with only that address is refused until the successor listens.

**Cause.** The server waits for the rest of a pipeline. A client that has finished has sent the same bytes as one whose next packet was lost, and closing on that one makes it repeat its writes.

**Why the wait must stay.** Take one client that has finished, and one whose link holds the rest of its pipeline for just under 1.5 s. Behind a proxy, not even their acknowledgements differ until then.
So a server that answers the second must also stay for the first. A gateway is promised to take no new connection after the signal, so it must refuse clients meanwhile. Its Redis port is free at once, and a successor may listen there without waiting for the exit.

**The attempts.** A node has no such promise, so two builds went on serving during the wait. The first puts off closing its ports until the wait is over, or until another large write comes. The second serves only commands under 1,200 bytes, and leaves larger ones unrun until it closes.
Each was stopped three times just after a write of 2 KB, on five nodes. In the second case, clients behind a load balancer went on making such a write every 0.6 s, each on a new connection.

| Build | One write: stop, and time refused | Steady writes: stop, and time refused | Writes that failed in each stop |
|---|---|---|---|
| The last release | 0.4 s, 0.2 s | 0.3 s, 0.2 s | 0 |
| As it is | 1.8 s, 1.7 s | 1.8 s, 1.7 s | 0 |
| Closing is put off | 1.9 s, 0.3 s | 2.2 s, 1.6 s | 0 |
| Small commands are served | 1.8 s, 0.3 s | 1.7 s, 0.2 s | 2 |

A large write that comes during the wait can only be run, which needs a wait of its own, or be cut, or be refused. The three rows are those choices.
The first attempt helps only a node that gets less than about one large write a second, and can take a stop to over 3 s, where the manual promises about two. The second fails clients that have another server to go to, for the sake of those that the restart will refuse anyway. Neither was kept.

**Longer stops.** For the same reason as above, a server waited up to 5 s for a pipeline that kept arriving, and up to 28 s for a writer that [still read its replies](planned-stop-cuts-a-steady-reader.md), after a node's 2 s for its roles.
Docker kills after 10 s, and a kill also loses the record of a clean stop. So all those waits now share one deadline, 7 s after the signal. New writes are refused from 2.5 s before it at the latest, and commands are given up 1.5 s before it, so that their replies can leave.
The price is that a writer with more replies than it can read in that time is cut, and redis-py then sends its pipeline again, as after a crash. `TestAStopEndsByItsDeadline` covers that part. Only the wait of 1.5 s is still open.

**Test.** `TestAStopDoesNotWaitForAClientThatHasItsReply`, which is expected to fail.
