# Two hosts serve no reads if their primary died with a write under way

Status: open.

This is the price of [showing no unconfirmed write](read-shows-write-on-two-disks.md), which has the options. On four hosts or more, of which two are left, the new primary cannot tell whether the writes at the end of its log were confirmed. It may neither hide them nor show them, so it gives no proof, and all of the shard's reads are refused after 5 s. A busy shard nearly always has such a write.

For the keys of those writes no fix exists. The other keys could be served, if proofs named the keys to refuse. Starting a third node ends the wait, and so does removing nodes until three hosts are left.

`TestTwoHostsServeTheKeysThatAnInheritedWriteLeavesAlone` is expected to fail.
