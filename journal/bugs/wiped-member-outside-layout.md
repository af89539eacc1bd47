# A shard waited without end for a wiped member that the layout had dropped

Status: fixed.

**Found by** the simulator, in a random run of `TestReshaping`.

**How it showed.** The other member had restarted with an intact disk. It needed an answer from every member, and the wiped one gave none.

**Cause.** A node answered for a shard outside its layout only if its disk was the one that the config listed.

**Fix.** Any node that the config lists answers, as a wiped member inside the layout always has.

**Cost.** None.

**Test.** `TestS9AWipedMemberThatTheLayoutHasDroppedStillAnswers`.
