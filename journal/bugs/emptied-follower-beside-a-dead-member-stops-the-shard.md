# An emptied follower beside a dead member stops a small group

Status: open. [`--no-snapshot-restores`](../what-a-recovery-waits-for.md#without-restores) ends the wait.

**Found by** the tester of histories, on real processes.

**How it shows.** A group has five nodes. The control store restarts, the primary dies before it has reached the store again, and a follower returns empty.
The shard takes no write until the primary starts or is given up, although both secondaries have run on. `cascade status` says that it waits for the silent nodes.

**Why it stays.** It looked like [the member that still copied another shard](rebuilding-member-blocks-failover.md), but with that fix there was still no write in 41 s.
This follower has had no proof of the shard itself, and can get none.

It is [the wait beside a dead follower](one-reboot-beside-a-dead-follower-stops-the-shard.md) with the roles exchanged. One member and one follower can witness a swap in such a group.
In a second run those two are cut off with the store, take the shard over, and confirm a write once the operator has removed the others. The member then stops, the follower loses
its disk, and the store is restored. The nodes that answer have seen the same in both runs, and in the second the silent member is intact, so P1 forbids going on.
`TestS10TwoOfFiveConfirmAWriteOnceTheOthersAreRemoved` plays that write, and `TestS10AnEmptiedFollowerDoesNotSpeakForTheSwapThatItWitnessed` requires the wait. That page's options apply here too.

**Narrowed.** A restart of the store now means that a control member started while the others had no majority without it. One member of three that restarts beside two which run on [no longer counts](../check-in-before-voting.md).

**Test.** `TestAnEmptiedFollowerBesideADeadPrimaryStopsNoShard` is expected to fail.
