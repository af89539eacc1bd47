# One gate before a copy is destroyed

A copy ends in two ways: a snapshot replaces it, or its node frees it. The first compared positions and saved the log if the copy already knew of a conflict. The second compared
times. Neither compared histories, so a wrong rebuild [became a loss for good](bugs/recover-stale-layout.md).

Both now ask `replica.Copy.Fate`, with a committed point of whatever would take the copy's place (S15). A snapshot asks last of all, when it is staged, since a config may arrive meanwhile.

| Option for a copy that conflicts | Verdict |
|---|---|
| Freeze it until an operator erases it | One flipped bit that passes the checksums would take a node out of service. A shard that needs it as its second disk would stop. |
| Save its log, as before | The log holds a few minutes. If the other history is the wrong one, the rest is gone. |
| Save its rows and its log, and keep the copy if that fails | Chosen. It needs room for the shard as text, and `status` names a node that lacks it. |

After an accepted loss only the log is saved. Every copy of the shard is replaced then, and an operator has given the difference up.

A copy that has missed a rebuild of the control store may be too far behind to compare hashes with anyone. Its log is saved too, with no warning.

## Finding the layout

| Option | Verdict |
|---|---|
| Every node saves every layout | It narrows the gap, but a node that was down still has an old one. It costs 3,000 writes for each step of a move. |
| Each run of `recover` asks the nodes again | By then a late node has replaced its layout with the store's. |
| A late node stores its layout before it follows the rebuild | Chosen. A node saves the layout before it frees a copy, so those that gave a shard away always know. |

`TestRemaking` in the simulator empties the store again and again while shards move, and starts each rebuild from the layouts of a few nodes.
