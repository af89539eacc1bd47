# `status` and `waves` missed a frozen control store for 13 s

Status: fixed.

A frozen member keeps its connections, and a node with no call to make learns of it only from the keepalive. The dashboard has nodes sound the members, and sees the result in a later round.
A command that asks only once saw nothing. `status` said "Healthy", and `waves` named a member to restart, which would have stopped its shards.

| Option | Verdict |
|---|---|
| A node sounds the members before it answers | Every survey would wait for the farthest member. |
| Always ask twice, 2 s apart | Every healthy `status` would take 2 s longer. |
| **One node calls the store. Only if that fails, or finds a member silent, do the nodes in sync sets sound it, and is the survey repeated.** | Chosen, and the only one built. The call is the one that finds what holds the feature level back, so no node had to change. |

`TestTheFirstCommandSeesAFrozenControlStore` shows it.
