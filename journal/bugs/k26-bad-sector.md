# A node with one bad sector never starts again

Status: open.

A review of read errors found that a node exits at every start if a part of its log cannot be read. Its shards carry on with other nodes, and an operator must give it an empty folder.

That is the price of [a rule](../read-errors.md) that the manual promises: a node whose read fails exits, and after such a start it has changed nothing. The fault may pass, and may have struck every member at once.

| Option | Verdict |
|---|---|
| Repair after some number of failed starts | It would destroy sound logs when the fault is shared. Even counting the starts changes the folder. |
| Treat it as a bad checksum, once the shards' other members say that they are intact | That would be safe for the data. But the node would no longer exit and would change its folder, so it breaks the promise. The rule for erasing (S15) could not be asked either, since it needs the log that cannot be read. |

Neither was built.

`TestALogWithABadSectorOpensInTheEnd` shows it, and is expected to fail.
