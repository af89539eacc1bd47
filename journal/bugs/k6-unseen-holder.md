# A rebuild cannot count a holder that no answering node has heard of

Status: open.

The journal admitted it. `cascade recover` needs no `--accept-loss` if at most one of a shard's nodes is silent or has lost its disk. It counted only the nodes in its layout, so a
primary and a node that had just joined could hold writes alone.

Most of that is fixed. The rebuild takes the newest layout of the store and of every node, even a late one. It also counts each node that a saved config or intent names.
`TestWhatACopyCannotShowDoesNotCount` shows that.

One case is left. The primary goes on with a new node while all the others are down. Then the store is lost, the primary loses its disk, and the new node is down.
The others return, and hold just what they would if the new node had never come. In that run the manual promises a rebuild with no flag, so the rebuild cannot serve both.

That is no proof that it cannot be fixed, since the run could be prevented. By S10 a primary no longer goes on with a new node until a swap has named it as a witness, and an old node
must save that swap's intent. The intent does not name the new witnesses, so an old node that also misses the layout knows nothing of them. Naming them there should close it. This is from reading, and was not tried.

If the new node is up, nothing is lost. If it returns later, it saves its writes in `overwritten`.

`TestAMemberThatNobodyHasHeardOfIsWaitedFor` is expected to fail.
