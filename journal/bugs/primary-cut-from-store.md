# A primary that could not reach the control store kept a broken shard

Status: fixed.

The tester of the sync set cut the primary alone from the control store, and then killed a secondary. No write was confirmed for as long as the cut lasted.
The same happened when the primary alone could reach no far follower, and when restarted members waited for a member that had no store.

Only the primary replaces a secondary, and it handed over only for a list of known causes. The other members saw it answer, and waited.

Rule S16 replaces the list: a primary without progress offers the shard, and a member that could commit takes it. [The journal](../turns.md) has the design.
Writes now resume after 3.6 s.

A primary whose own cut would have ended after four seconds is now replaced too, which costs one takeover.

`TestS16OneDisabledNodeStopsNoShard` and `TestS16RestartedMembersWaitOneTurnForOneThatCannotAct` show it.
