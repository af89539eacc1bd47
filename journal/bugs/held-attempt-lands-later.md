# A write that was on its way when its client gave up can land over a newer one

Status: open.

**Found by** the tester of known bugs, with [the writes that had yet to start](given-up-write-lands-later.md).

**How it shows.** A node's link to the members is cut for half a second. Its client times out on `SET k old`, closes, and gets `OK` for `SET k new` elsewhere. When the link returns, the key goes back to `old`, for 8 of 8 keys.
A write that has yet to start can do the same after a stall of under 2.5 s, if its hang-up comes just behind other bytes: those of a full socket, or the end of TLS.

**Cause.** An attempt may start for about a second after it was sent, and nothing tells the primary that its key has been written meanwhile.

**Fix to build.** Each attempt names a position from before its client was last seen, and the primary refuses it if its keys were written after that. The node sends it anew only if the client is still there.
The tester's trial did that for plain puts, and no key of 24 went back. It needs a feature level, and must cover deletes, collections, transactions and shared entries. It must also spare young attempts, or a hot key would starve a far writer.

**Test.** `TestAWriteThatIsHeldOnItsWayDoesNotUndoALaterOne`, which is expected to fail.
