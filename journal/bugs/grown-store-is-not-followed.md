# Running nodes do not follow a store that has grown

Status: open.

**Found by** the tester of the operator's tools, on real processes.

**How it shows.** A store grows from one member to three, and the first is replaced or dies. Every node loses the store, and the next death of a primary stops its shards until a node is restarted. No write is lost. With the nodes restarted before the replacement, writes resumed in 0.4 s.

**Cause.** A pool has one endpoint for each address in `--control`, and never gains one. It learns of a move only from another connected endpoint or another node.

**Why it is open.** No fix was tried, for lack of time. A client that is cut off could try the voters of its last list, through `recognize`.

**Test.** `TestAClientOutlivesTheOnlyMemberThatItWasGiven`.
