# A write that was on its way when its client gave up landed over a newer one

Status: fixed, from feature level 4.

**Found by** the tester of known bugs, with [the writes that had yet to start](given-up-write-lands-later.md).

**How it showed.** A node's link to the members was cut for half a second. Its client timed out on `SET k old`, closed, and got `OK` for `SET k new` elsewhere. When the link returned, 8 of 8 keys went back to `old`.

**Cause.** An attempt may start for about a second after it was sent, and nothing told the primary that its key had been written meanwhile.

**Fix.** Each Redis write has a [postmark](../postmarks.md). The primary refuses one that a later write of its keys has overtaken, and its server sends it anew only if the client still waits. No key of 24 then went back.

**Cost.** About 20 bytes for each request, and a few megabytes on a node that leads shards. A write takes another round trip if it is over 20 ms late and its key is written meanwhile, or if it has waited through a failover.
A hang-up that is lost, late or behind a full socket [still hides a client that has left](k19-pools-and-resends.md).

**Tests.** `TestAWriteThatIsHeldOnItsWayDoesNotUndoALaterOne` has puts, deletes, tags, collections, series, transactions and shared entries, with and without TLS. `TestAnOvertakenWriteIsPostedAnewOnlyForAClientThatWaits` has the hot key.
