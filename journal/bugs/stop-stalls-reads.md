# Reads of absent keys held up a stop, and their pipeline was sent again

Status: fixed.

**Found by** the tester of the last fixes for stopping nodes.

**How it showed.** go-redis sent one `INCR` and 3,000 `GET`s of absent keys to a follower that got SIGTERM. Some stops took almost 6 s, and the `INCR` then counted twice.

**Cause.** To spare a round, the node reads its own log to date an absent key. On a node that is leaving, each such read waited out its limit for a sighting, until the connection was closed. Why no sighting came was not traced.

**Fix.** From a second after the Redis ports begin to close, the node does not ask its log, and takes the key for one that may have changed. That only costs a round.
With the tester's script, six stops of six then took at most 2.2 s, and the counters were exact. Before, two of six took 5.8 s and counted twice.

**Cost.** None while a node runs. The first second can still be spent waiting.

That was not enough, and [a later fix](stop-cuts-pipelines.md) found the cause and replaced this one and its test.
