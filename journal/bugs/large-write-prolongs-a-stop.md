# One large write makes a planned stop refuse clients for 1.5 s longer

Status: open.

**Found by** the tester of clients, as part of [a wider bug](slow-stop-fails-other-clients.md). It came with [the fix for pipelines that a stop had cut](planned-stop-doubles-a-pipeline.md).

**How it shows.** A client has just written over 1,200 bytes when its server gets SIGTERM. The server closes its ports, and exits up to 1.5 s later than the last release did. A standalone client with only that address is refused until the successor listens.

**Cause.** The server waits for the rest of a pipeline. A client that has finished has sent the same bytes as one whose next packet was lost, and closing on that one makes it repeat its writes.

**Why it stays.** The wait prevents a wrong answer. Serving newcomers meanwhile would never end under load, since each could need the same wait. Leaving them in the kernel's queue would keep a load balancer from trying another server. Neither was built.

**Test.** `TestAStopDoesNotWaitForAClientThatHasItsReply`, which is expected to fail.
