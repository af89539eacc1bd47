# Running nodes do not follow a store that has grown

Status: fixed.

**Found by** the tester of the operator's tools, on real processes.

**How it shows.** A store grows from one member to three, and the first is replaced or dies. Every node loses the store, and the next death of a primary stops its shards until a node is restarted. No write is lost. With the nodes restarted before the replacement, writes resumed in 0.4 s.

**Cause.** A pool has one endpoint for each address in `--control`, and never gains one. It learns of a move only from another connected endpoint or another node.

**Fix.** A node already asks for the list of members now and then. It now adds those that it lacks, drops added ones that have left, and saves the difference from `--control` in its folder.

- It adds an address only once the same store has answered there. Taking the whole list unasked was rejected, since behind address translation a node would count two unreachable members of three, and take itself for cut off.
- It first asks each of its endpoints which member that is, since `--control` may name a member differently.
- What it saved holds only while `--control` is the same. An operator who names a rebuilt store must not be overruled by a file.

**Tests.** `TestAClientOutlivesTheOnlyMemberThatItWasGiven` and `TestAClientAddsNoMemberTwiceAndDropsThoseThatHaveLeft`.
