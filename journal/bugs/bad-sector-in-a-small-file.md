# A node exited at every start if one of its small files had a bad sector

Status: fixed.

The tester of the known bugs made the reads of `layout`, a label, `standing` or `boots` fail. The node exited at each of 20 starts.

[The proof of a bad sector](k26-bad-sector.md) covered only the log and the state.

| Option | Verdict |
|---|---|
| Take any failed read there for a wrong checksum | The tester tried it, and the node served. But a passing fault on all members would erase all their boots. |
| Give up `layout` or one label at once, and wait for the rest | It needs a second rule, and saves a member one eviction. |
| The rule of the log, for every file | **Chosen.** |

Either label now shows that the device works. After the proof the node starts over, reads the page as wrong bytes, and changes nothing until no sync set lists it. It then stores those bytes in a new file, and the repairs for damage do the rest.
The record of purges is simply begun anew. Before, a node tried to read it for ever, and so erased nothing more.

The fix found a second bug. The node asked the store before it knew the store's floor, so after any rebuild no bad sector was repaired, in the log or the state either. It now asks under the store's floor, unless its own is higher.

**Cost.** A failed read of such a file takes a second longer to say so.

`TestABadSectorInASmallFileIsRepaired` shows both bugs, and `TestASmallFileThatAllMembersCannotReadIsKept` shows that a shared fault erases nothing.
