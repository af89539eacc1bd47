# One follower's wrong `--control` led a sync set to another store

Status: fixed.

The tester of the control store found it in [the unreleased fix for members that move](nodes-keep-old-control-addresses.md). While the store was down, one follower ran for 10 s with the addresses of an empty store.
The members of the sync set took those addresses, and kept them when their own store returned. A killed primary was not replaced in 25 s. The store from before a rebuild could capture nodes in the same way.

**Cause.** A node took any list of members that another node offered, and never leaves a connection that stands.

**Fix.** A node follows members, and never changes stores. It replaces an address only on the word of the store that listed it, which it knows by etcd's cluster id.
Before it takes another node's list, it asks the store there, over a separate connection, under the conditions of its own calls: the same cluster and rebuild, no doubt and no forgotten swap. The same trial now fails over in 0.1 s.

The conditions alone would not do. A node that has been given a store which is yet to be rebuilt finds that the old one still meets them.

**Cost.** A node that is cut off opens one more connection to each member in a list that would replace one of its addresses. After a rebuild at new addresses, each node needs a restart with the new `--control`.
A copy of the members' folders that runs elsewhere, and has every swap that the node has seen, cannot be told from a move.

**Test.** `TestAClientTakesNoSuggestionOfAnotherStore`.
