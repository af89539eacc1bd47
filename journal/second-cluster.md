# An emptied store must not found a second cluster

A cluster was made with `--nodes 3` and grown to six. The store and three followers were emptied, and started as before.
The store saw three nodes, and placed a new cluster on them. Both clusters then acknowledged writes to one key, and the new
one answered nil. The old members had told the store that it was lost, but only `cascade recover` read those reports.

The emptied processes see exactly what a first start sees: the same flags, and empty folders. So either the first start
must differ, or the nodes that kept their data must be heard.

| Option | Verdict |
|---|---|
| Found a cluster only on a separate command | Chosen. It is the only exact rule. I first rejected it, since every way to start a cluster needs one more step. |
| A flag for the first start | It stays in the unit file, and is there again after the loss. |
| Remember the cluster in the credentials folder | That is often read-only, is missing on loopback, and is reused when a backup is restored into a new cluster. |
| Refuse while an old node has reported | Needed, but a race: empty nodes register within milliseconds, and an idle node redials every 0.6 s. |
| Listen for 4 s, refuse, and halt if the old nodes come late | Built first. Old nodes that were away for longer [were replaced](bugs/k4-second-cluster.md). |

## The rule

1. The first layout is stored only after `cascade control found`, and only while no node of an earlier cluster has reported to the store.
2. If an operator founds a cluster while the old nodes are away, it is halted once two of them reach the store.

The second step could have gone with the wait. It stays because a command can end up in a start-up script, and then nothing else would stop the empty cluster.

## Whom a late node may halt

Halting is an outage, so a slip must not cause it. The second cluster must have a node with the same name and address as in the
reporter's saved layout, which a wrong `--control` does not give. The reporter must hold shards. And there must be reporters on two hosts, as many as a commit needs.

The new cluster stops, and not the old one, because the old one has the data. Its folders are left as they are. On loopback it
halted about 1.1 s after three frozen members woke. `cascade control abandon` chooses the new cluster instead.

## A second store

A member that still listed only itself, after the store had grown, founded a store of its own when it lost its disk. Waiting for the
others before each lone start would slow every new cluster. They dial it ten times a second, and etcd logs each such call, so it starts at
once and gives the new store up on the first. Nobody has founded a cluster in it, so it places no shard meanwhile.
