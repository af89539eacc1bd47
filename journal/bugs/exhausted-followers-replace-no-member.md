# Exhausted followers replace no dead member

Status: open.

**Found by** the work on [full followers](two-dead-members-and-full-followers.md), in the simulator, and then shown on real processes.

**How it shows.** Two members of five nodes are killed while both followers have 2 of 64 MiB free. The shard then serves no reads and takes no deletes, though the manual promises both. `c8817e44` does the same.
Nothing is lost, and the shard goes on once the followers have room. In the simulator, one follower that is only full is enough to avoid it.

**Cause.** `aloneExhausted` finds fault with any exhausted joiner while the members have room, even if the primary is the only one left. So each joiner is dismissed before `tooFull` could take it as a last resort.

**What was tried.** Finding no such fault while the primary is alone brought reads and deletes back in all the simulator's variants, of four to six nodes. But a follower that had paused for lack of room was then sent its whole backlog.
That can [use up the room that it needs to flush](full-joiner-is-sent-its-backlog.md), and keep it stuck after the keys are deleted. So the change was left out. A fix should take only an exhausted joiner that has no backlog, and needs trials on small real disks.

**Test.** `TestReadsGoOnWhenTwoMembersDieAndEveryFollowerIsExhausted` in the simulator is expected to fail. It also checks that room ends the wait.
