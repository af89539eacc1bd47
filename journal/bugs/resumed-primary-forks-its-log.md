# A resumed primary logs past a member that is ahead, and then waits for that one's writes for good

Status: open.

**Found by** `TestRandomSnapshots`, in one of 380 new seeds. That seed, 2834667961, failed before the fixes for [an unheard win's heir](heir-of-an-unheard-win-goes-back.md) too. It has not been tried on real processes.

**How it shows.** A primary is saved with its memory, and then sends a write that only one secondary gets. That one loses power, the control store restarts, and the primary is resumed.
When the secondary returns, the shard takes no write, and `cascade status` says that its members are fetching writes. The simulator's checks saw no lost write or wrong answer.

**Cause.** Two rules disagree. The primary may log again once one whole member has no more than it has, and the witnesses know of no later config (S19). So it puts other entries at the positions that it has forgotten, in the same epoch.
But no swap goes ahead while the primary may have gone back and some log has entries that the proposer lacks (S10). Nobody can fetch those any more, since the logs have forked.
The shard escapes if the other secondary fetches them first, or if the primary recruits the returning one, which overwrites them.

**Why it stays.** The swap cannot just ignore those entries, since a forgotten swap may have let them commit.

**Left to try.** A primary that was away could log nothing while any answering node's log goes further, so that a secondary fetches the rest and takes over. Its confirmation asks for no logs today, and that was not built.

**Narrowed.** A restart of the store now means that a control member started while the others had no majority without it. One member of three that restarts beside two which run on [no longer counts](../check-in-before-voting.md).

**Test.** `TestAResumedPrimaryGoesOnBesideAMemberThatIsAhead` is expected to fail. It also requires that an accepted loss ends the wait.
