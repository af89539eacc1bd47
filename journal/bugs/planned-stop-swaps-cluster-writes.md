# A rolling restart swapped an ioredis cluster client's writes

Status: fixed for a client that uses the node during its stop, and either reads or waits for replies. [The rest is open](closed-owner-scatters-writes.md).

**Found by** the tester of clients.

**How it showed.** A client sent `SET k 1` to `SET k 10` without waiting, while healthy nodes got SIGTERM one at a time. In 15 restarts, 59 of 19,380 keys did not end at 10, with no error.

**Cause.** A stopping node just closed its connections. ioredis then sends each unanswered command to a node that it picks at random. It does the same with every new command for that owner until it renews its map, which a client that only writes may never do.

**Fix.** The node [sends such clients away](../changes-of-owner.md#a-planned-stop) before it closes. It warns its successors, leaves the maps, and serves on until they have hung up. A client that has not noticed after half a second gets `MOVED` for every command.

**Cost.** A stop takes up to 2.5 s longer while such a client is connected, and about 0.8 s longer if all of them are busy. The node serves in that time. The warning is a new request of feature level 4.

**Tests.** `TestAStoppingNodeWaitsForIoredisToLeave`, `TestAKeysWritesKeepTheirOrderWhenItsOwnerChanges`, `TestAStoppingOwnerNamesItsSuccessor` and `TestAStoppingOwnerHandsBackTheWritesOfAClientThatNeverReads`.
