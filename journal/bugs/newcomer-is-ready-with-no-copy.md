# A new node answered 200 on `/readyz` before it had copied anything

Status: fixed.

**Found by** the tester of the operator's tools, with no fault.

**How it showed.** Five of five new nodes were ready for a moment, and then not for the whole copy. A script that waits for the first 200 could go on to stop the next node.

**Cause.** A node has a new layout for the length of one save before it starts the copies. The check asked only that each copy serves, which holds when there is none.

**Fix.** The check also requires a copy of each shard of the node's group.

**Cost.** None.

**Test.** `TestANewNodeIsReadyOnlyWithItsCopies`.
