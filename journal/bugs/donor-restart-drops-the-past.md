# One follower's restart during a move threw a shard's log away

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A cluster of four nodes grew to eight, and its one follower was restarted while the new nodes fetched the log from it. The move went on, and the members freed their logs. `cascade changes` could not go on after 26 s away, and the archive got a gap.

**Cause.** A new copy tried one source for the log before its snapshot, once. The first three copies share a donor, and the later ones copy from those.

**Fix.** `FetchPast` goes on with the next source, from where it had come to, and the donor's loss no longer cancels it. The log is still lost if the first new copies themselves restart during that fetch.

At first nothing ended that fetch, and a tester showed writes waiting 13 s for a replacement that had all the rows, and was fetching old log from a frozen donor. It now ends as soon as writes wait for the copy.

**Cost.** None without a fault.

**Tests.** `TestThePastGoesOnFromAnotherSource` and `TestThePastGivesWayOnceWritesWait`.
