# A node with one bad sector never starts again

Status: fixed.

A review of read errors found that a node exits at every start if a part of its log cannot be read. Its shards carry on with other nodes, and an operator must give it an empty folder.

That is the price of [a rule](../read-errors.md) that the manual promises: a node whose read fails exits, and after such a start it has changed nothing. The fault may pass, and may have struck every member at once.

| Option | Verdict |
|---|---|
| Repair after some number of failed starts | It would destroy sound logs when the fault is shared. Even counting the starts changes the folder. |
| Treat it as a bad checksum as soon as it is shown to be one place | A volume on the network can lose one extent for a while, on every member at once. |
| The same, but only once no sync set lists the node | **Chosen.** It is what the operator did, with the check that the operator had to make. |

A page counts as bad if it fails three more reads in a second, each just after the device has read the folder's label past the page cache. A device that fails altogether still makes the node exit and change nothing.
The node then starts over, and asks the control store for every config. Once none lists it, the page reads as wrong bytes while the log and the state open. Their checksums and repairs do the rest, so neither needed a change.

**The price.** A read that fails takes a second longer to say so. The saving of another history (S15) cannot be asked about entries that cannot be read, as with any damage. One bad sector in the state still empties all of it.
The folder's own small files [follow the same rule](bad-sector-in-a-small-file.md).

**Two faults of the first version.** Each page was proved by itself, so a segment of 8 MiB that was bad throughout took 31 minutes. A page that follows a bad one now takes one more read, after one of the label, and no pause.
And the process remembered its bad sector after the repair, so it exited at the next one. `TestALongBadStretchIsProvedOnce` and `TestOneProcessRepairsASecondBadSector` show both.

**Tests.** `TestOnlyALastingFailureOfOnePlaceIsABadSector`, `TestALogWithABadSectorOpensInTheEnd`, `TestABadSectorIsReportedAndCanBeRepaired`, and with real processes `TestABadSectorIsRepairedOnlyOnceNoShardNeedsTheFolder`.
