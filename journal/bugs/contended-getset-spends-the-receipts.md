# Contended `GETSET`s of one large value made other shards' writes fail

Status: fixed. No release has it.

**Found by** the tester of clients.

**How it showed.** Three clients on three nodes swapped one value of 200 KB. After 14 s, a `ZPOPMIN` of 200 members in another shard got `TOOLARGE`, and went on failing when they had stopped.

**Cause.** [A command that has lost twice](one-writer-starves-old-values.md) ran on the primary, which logs its old value as a reply. Those filled the node's memory of request ids, and it then allows only small replies.

**Fix.** A command goes there only once it has lost an attempt, [or competed for 50 ms](far-getset-starves-again.md), for each 128 bytes of its values. So that memory grows little faster than it does with plain writes.

**Cost.** A command with large values competes as in the last release, and can get `OVERLOADED`.

From feature level 5, members drop such replies at once, so [the limit](../one-engine.md) holds only below it.

**Test.** `TestALargeOldValueIsNotLogged`.
