# Popped members stayed among a quiet shard's receipts

Status: fixed for a setting of 11 minutes or more. [A shorter one is refused](short-erasure-keeps-replies.md).

The tester of storage found the values of `SPOP`, `ZPOPMIN` and a transaction that read and deleted a hash in every node's state, 216 s later with `--erase-within 10s`. The results of increments stayed likewise.

A receipt holds its write's reply, and is dropped once the log's time has moved three minutes past it. Only an entry moves that time. Receipts are also stored in chunks, and a chunk stayed whole as long as its youngest receipt.

The primary now logs one empty entry when the last receipt that holds data is three minutes old, and wakes a resting shard for that. A flush cuts old receipts with data from a chunk that stays.
Dropping receipts by the wall clock would need no entry, but a clock that jumps would then let a repeat apply twice.

That entry waited for the last such receipt, so a later reply kept an earlier one for up to six minutes, and only a setting of 18 minutes held. The primary now keeps one deadline for each 30 s in which such receipts end.
On three real nodes, a popped member with another pop 170 s after it left every disk after 184 s, against 354 s, in one run each.

It costs at most one entry in 30 s on a shard that is seldom written, whose position so rises with no write. In 20 simulated minutes, an increment every 10, 50 or 100 s took 154, 45 and 23 entries, against 120, 24 and 12.
A reply must be kept for repeats, and stays for up to three and a half minutes and then until the next purge. A setting under 11 minutes therefore cannot hold for replies. A takeover starts those minutes again.

Tests: `TestAQuietShardDropsReceiptsThatHoldDataAndNoSooner` and `TestALaterReplyDoesNotProlongAnEarlierOne` in the simulator, and `TestAnOldReplyLeavesAChunkThatHasYoungerReceipts`.
