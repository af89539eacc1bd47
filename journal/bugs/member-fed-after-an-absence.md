# A member that was fed after an absence recovers no shard

Status: open.

**Found by** a new seed of `TestRandomExcuses`.

**How it shows.** A follower's machine seems to have been away (S19). It is then fed commits, and becomes a member, all before its next proof. Every other member comes back with a damaged disk and a longer log. The shard waits for an accepted loss, although all members answer and one disk has every commit.

**Cause.** That member draws a new boot, and compares its commits with the log that it had before the absence. It lacked some then, so it takes its disk for one that has gone back (S9), and saves that verdict.

**Why it stays.** A member that was really resumed may be fed only a part of what it lacks, and the comparison is the only sign of that. But the wait is wider than its cause. In the seed, the node was fed by a primary whose config did not yet list it, so it had acknowledged nothing that it could have forgotten. Telling the two apart needs a rule of its own, which was not built.

**The way out.** `cascade recover --accept-loss` goes on from the longest log. `--no-snapshot-restores` prevents the wait, but does not end one that has begun, since the verdict is on the disk.

**Test.** `TestAMemberThatWasFedAfterAnAbsenceRecoversItsShard` is expected to fail. In the random tests, the simulator's operator ends this wait only if its own record shows that the log lacked a commit at the absence.
