# A paused sender repeated a write that its shard had forgotten

Status: fixed.

The manual admitted this, and the tester of its admissions showed it. A node passed on an `INCR` and a `SET`, which committed. Its machine
was then paused for 160 s with all of its clocks. On waking it sent both again: the counter rose twice, and a newer value was overwritten.

A call ends after a minute, well inside the two for which a shard remembers ids. But that minute was counted on the clock that stopped, and each
attempt's deadline came from a new reading of the receiver's clock.

A node now tells the cluster's time of day with each reading of its clock. A write whose fate is unknown is not sent again once that time has
gained 30 s on the sender's clock, and ends as `UNKNOWN`. A pause after the last reading is still caught by the attempt's deadline.

The first version still failed on real processes, because the paused node was its own forwarder, and told itself a time that had stopped too. A forwarder
now tells the latest time that its connections to the members have shown.

| Option | Why not |
|---|---|
| Compare a node's monotonic clock with an earlier reading of it | The repeat usually goes to a node that the sender has never read. |
| Stamp the write with the last position that its sender knew, and let the primary refuse | Most clients know no recent position of a given shard, so their writes would end as unknown in every failover. |

It costs a few bytes in a greeting. It needs the sender and the nodes to be upgraded. If every clock of the cluster is set forward by over 30 s, writes
that are being repeated at that moment end as `UNKNOWN`.

Four Go programs were later paused for 266 s, each with an increment that had committed unanswered: with both clocks, one or none, and through a gateway. All got `UNKNOWN`, and none counted twice.

`TestAWriteIsNotRepeatedAfterALongPause` and `TestAForwarderThatSharedThePauseDoesNotHideIt` show it.
