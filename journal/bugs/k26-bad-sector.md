# A node with one bad sector never starts again

Status: open.

A review of read errors found that a node exits at every start if a part of its log cannot be read. Its shards carry on with other nodes, and an operator must give it an empty folder.

That is the price of [a rule](../read-errors.md): a failed read changes nothing, since the fault may pass and may have struck every member at once. Repairing after some number of failed starts would
destroy a sound log in that case. A safe fix would first have the shard's other members confirm that they are intact, before the node has opened its storage. It was not built.

`TestALogWithABadSectorOpensInTheEnd` shows it, and is expected to fail.
