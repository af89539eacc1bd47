# A rebuild cannot count a holder that no answering node has heard of

Status: open.

The journal admitted it. `cascade recover` needs no `--accept-loss` if at most one of a shard's nodes is silent or has lost its disk. It counted only the nodes in its layout, so a
primary and a node that had just joined could hold writes alone.

Most of that is fixed. The rebuild takes the newest layout of the store and of every node, even a late one. It also counts each node that a saved config or intent names.
`TestWhatACopyCannotShowDoesNotCount` shows that.

One case is left. All of a shard's nodes but the primary are down. A node with a new name joins, and the primary goes on with it. Then the store is lost, the primary loses
its disk, and the new node is down. The others return, and hold just what they would if the new node had never come. In that run the manual promises a rebuild with no flag, so no rule can serve both.
Making a new node wait until two old ones know of it would stop every shard that is down to one copy.

If the new node is up, nothing is lost. If it returns later, it saves its writes in `overwritten`.

`TestAMemberThatNobodyHasHeardOfIsWaitedFor` is expected to fail.
