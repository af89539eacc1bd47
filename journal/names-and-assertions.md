# Names, durations and assertions

**Problem.** `standing`, `gate` and `window` each named three or more unrelated things, so a search for one found the others.
About 400 durations were spread over some 200 files, although many are only right in relation to each other. The protocol asserted nothing.

## One meaning for each word

| Word | What it means | What the other uses became |
|---|---|---|
| `standing` | What a node has seen of the control store. The folder's file has this name, so this meaning had to stay. | `control.StoreState`, a joiner's `stage`, and `backup.Coverage` |
| `gate` | The router's bound on one shard's open calls | The node's `copyView`, and the link's `faultyConn` |
| `window` | What may be in flight and unanswered, as in TCP | A `period` of time, the state's `scanRange` and `bounds`, `mutate.TimeRange`, and a device's `buffer` |

The JSON field `window_ns` is a period too. It keeps its name, because other releases read it.

## Durations

A package that sets durations for several files keeps them in `timing.go`, with the counts that the same comment explains.
A package that sets them in only one file keeps them there, and so does a file for one operating system. The defaults of the planner's policy stay together in `placement/orders.go`.

## Assertions

The simulator checks the rules against the whole cluster. A running node sees only itself, and checks these:

| Invariant | Where it is checked |
|---|---|
| A log has no gap | `Append` in `wal` |
| The state applies each position once, in order | `Apply` in `state` |
| An entry from a peer or from the disk continues the hash chain, and nothing committed is cut | `Extend`, `readStored` and `replay` in `replica` |
| The commit position lies within the log | The index in `Commit` in `replica`, which panics otherwise |
| A proof names the entry that the copy holds | `countProofs` in `replica` |
| A config has two members or more | `Adopt` in `replica`, and the client of the control store |
| A proposal starts with its proposer, and lists no node twice | `swapIfWitnessed` in `syncset`. This one was missing. |

The first try reported a broken rule through `Host.Fail`. That was wrong: the node takes any such error for a failed disk, and erases its boots.
A bug that struck every member would then leave none that may recover. A panic is an ordinary crash, so the assertion panics.

Three more were considered, and left out because they are not certainly true:

- **Every member is known to have synced the commit position.** A new primary has heard no acknowledgement yet.
- **Every member holds every committed entry.** That is true only of intact disks, and no node can see another's.
- **A primary's entry has no lower epoch than the one before it.** That rests on the control store, which may have gone back.

## Repeated code

A search for runs of five equal lines in the product found little but declarations and idioms. Two likenesses stay on purpose.
`gatherLive` and `gatherPinned` in `state` differ in which rows they pass over and what that costs, and sharing them would add a call for each row.
`syncDir` in `auth` repeats `durable.SyncDir`, which would bring Pebble into the Go client.
