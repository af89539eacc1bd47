# Popped members stayed among a quiet shard's receipts

Status: fixed for a setting of 18 minutes or more. [The rest is open](short-erasure-keeps-replies.md).

The tester of storage found the values of `SPOP`, `ZPOPMIN` and a transaction that read and deleted a hash in every node's state, 216 s later with `--erase-within 10s`. The results of increments stayed likewise.

A receipt holds its write's reply, and is dropped once the log's time has moved three minutes past it. Only an entry moves that time. Receipts are also stored in chunks, and a chunk stayed whole as long as its youngest receipt.

The primary now logs one empty entry when the last receipt that holds data is three minutes old, and wakes a resting shard for that. A flush cuts old receipts with data from a chunk that stays.
Dropping receipts by the wall clock would need no entry, but a clock that jumps would then let a repeat apply twice.

It costs one entry each time that such a shard falls quiet, so its position rises by one with no write. A reply must be kept for repeats, and stays for three to six minutes and then until the next purge. A setting under 18 minutes therefore cannot hold for replies. A takeover starts those minutes again.

Tests: `TestAQuietShardDropsReceiptsThatHoldDataAndNoSooner` in the simulator, and `TestAnOldReplyLeavesAChunkThatHasYoungerReceipts`.
