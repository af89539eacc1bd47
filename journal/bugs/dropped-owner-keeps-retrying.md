# A node went on trying a write after its cluster client had moved to another

Status: fixed.

**Found by** the tester of client libraries.

**How it showed.** A follower was cut from the other nodes for 3.5 s. ioredis learnt of a stand-in, repeated its `SET` there, and wrote a newer value. When the cut healed, the first copy landed, in 5 of 8 runs. No timeout was involved.

**Cause.** Slots pass to a stand-in within a second, but a node tried a write for 4.5 s, and each attempt was good until the end of that.

**Fix.** An attempt at a Redis write must now start within a second, plus its trips and an allowance for [the bytes that are under way](brief-attempts-fail-bursts.md). It is repeated only while its client is still there, and on the cluster port any hang-up counts. Such a client gets no reply, and sends the write again itself. No key went back in 8 runs.

Cancelling the call at the hang-up was tried first. It cannot call back an attempt that lies in the network, and it would fail writes that are only slow to commit.

**Cost.** A write that is held up for over a second is sent twice. A node that answers slowly gets attempts with the full time for the next 2 s.

An attempt [can still land](k19-pools-and-resends.md) if the client leaves within its time and the network delivers it just after that.

**Test.** `TestAHeldAttemptIsRefusedAndRepeatedOnlyIfItIsStillWanted` and `TestAWriteIsNotRepeatedOnceItsClientHasLeft`.
