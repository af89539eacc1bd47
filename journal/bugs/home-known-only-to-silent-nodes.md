# A home that only silent nodes know can lose its slots

Status: fixed.

A node gave a new home's tags as soon as it had saved that home. Suppose that the control store was then lost or rolled back, and that every node which had heard was away.
The cluster went on without the home. It [came back](rebuild-forgets-homes.md) with the first of those nodes, unless its name or slots had been given out again meanwhile.
Then keys under its tags stayed stored, but `CS.TAG` no longer led to them.

| Option | Verdict |
|---|---|
| After a rebuild, add no home while a node is unheard | A rollback that nobody notices has no rebuild. |
| Give tags once most nodes have saved the home | A store that goes back past the cluster's growth counts a majority of other nodes. And a rebuild can start from one node. |
| Always hear every node before giving out slots | The only node that has given a tag may be destroyed and removed. |
| Give tags once every node has saved the home | Nearly enough. But a store that has gone back could propose a rival to new nodes, and a rebuild could not tell which of the two a silent node has seen confirmed. |
| Both of the last two (chosen) | They are one rule: the homes change only when every node has just said that it has saved them as they stand. |

**Fix.** A home is first proposed, and then confirmed by the planner. Both steps ask every node, and rest on nothing that the store says of them. So once a tag has been given,
every node has that home on its disk, and a node that joins later gets it with its first layout. Any one of them keeps a rival from being proposed, marks a store that
lacks the home, and brings it to a rebuild. Backups and rebuilds carry proposed homes too, since a silent node may have seen them confirmed.

Proposed homes have a field of their own in the layout, so older clients give none of their tags. That field needs feature level 3. Homes that were stored before, and those of a
cluster's first layout, count as confirmed.

**The price.** No home is added while any node is down, until that node is started or removed. Homes are added about once for each region, and existing ones are not affected.

**Tests.** `TestAHomeThatOnlySilentNodesKnowKeepsItsSlots`, which fails without either step, and `TestAProposedHomeIsKeptUnlessAConfirmedOneClashes`.
