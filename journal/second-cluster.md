# An emptied store must not found a second cluster

A cluster was made with `--nodes 3` and grown to six. The store and three followers were emptied, and started as before.
The store saw three nodes, and placed a new cluster on them. Both clusters then acknowledged writes to one key, and the new
one answered nil. The old members had told the store that it was lost, but only `cascade recover` read those reports.

The emptied processes see exactly what a first start sees: the same flags, and empty folders. So either the first start
must differ, or the nodes that kept their data must be heard.

| Option | Verdict |
|---|---|
| Found a cluster only on a separate command | The only exact rule. But every documented way to start a cluster would hang until that command was added. |
| A flag for the first start | It stays in the unit file, and is there again after the loss. |
| Remember the cluster in the credentials folder | That is often read-only, is missing on loopback, and is reused when a backup is restored into a new cluster. |
| Refuse while an old node has reported | Needed, but a race: empty nodes register within milliseconds, and an idle node redials every 0.6 s. |
| Listen first, refuse, and halt if the old nodes come late | Chosen. |

## The rule

1. An empty node that finds no shards placed waits 4 s before it registers. Old nodes report to the store meanwhile.
2. It also reads the greetings on its own port, for old nodes that cannot reach the store, and reports any caller.
3. The first layout is stored only on the condition that nobody has reported.
4. If the old nodes were all stopped or out of reach, a second cluster is founded. Once two of them reach the store, it is halted.

I expected old nodes to call an emptied follower by themselves. They do not: children dial their parents, and nobody dials an
idle leaf. So a node now greets each peer that has hung up, once a second until it is back. While it has no store it also greets
its successor in the layout. The second alone was not enough, since a node takes up to 15 s to notice a silent store.

The wait is the price: a real cluster's first start takes 4 s longer. `cascade dev` knows that its folder is new, and says so
in the environment of the nodes' first run, which `cluster.json` does not record.

## Whom a late node may halt

Halting is an outage, so a slip must not cause it. The second cluster must have a node with the same name and address as in the
reporter's saved layout, which a wrong `--control` does not give. It must not have the reporter's own name, which is how a folder
from another cluster looks. And there must be two reporters, as many as a commit needs.

The new cluster stops, and not the old one, because the old one has the data. Its folders are left as they are. On loopback it
halted about 1.1 s after three frozen members woke. `cascade control abandon` chooses the new cluster instead.

## A second store

A member that still listed only itself, after the store had grown, founded a store of its own when it lost its disk. Waiting for the
others before each lone start would slow every new cluster. They dial it ten times a second, and etcd logs each such call, so it starts at
once and gives the new store up on the first. The nodes' 4 s wait keeps shards out of it meanwhile.

## What is left

While no node with data can reach the store or an emptied node, the second cluster runs and answers nil. Nothing that it can see
differs from a first start. It also stays up if it was founded wholly on nodes with new names or addresses. A member that is
started without its shape flags never founds a cluster, so dropping them after the first start keeps a supervisor from causing either.
