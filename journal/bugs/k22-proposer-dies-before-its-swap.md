# A shard waits for a proposer that died just before the store restarted

Status: open, where no running member is sure to be in the forgotten config. [`--no-snapshot-restores`](../what-a-recovery-waits-for.md#without-restores) ends the wait.

**How it shows.** A node saves an intent and dies, and the store restarts before any other swap. That node may have won a swap that the store forgot, and only it would know, so the shard waits for it although intact members run.
`status` says so, and `cascade recover --members-stopped --accept-loss` lets a member take over. If the store did not go back, that loses nothing. [An intent that led to no swap is withdrawn](given-up-intent-holds-failover.md), so this takes a change that was still under way, or [a recent one](stale-intent.md).

**What was fixed.** From feature level 4, a member that the proposer meant to keep takes over 2 s after the restart, and [skips that one's epoch](../passing-a-proposer-over.md). `TestS10AKeptMemberPassesASilentProposerOver` shows it. That holds in a move too, once enough of the next witnesses have answered, as in `TestS10AProposerIsPassedOverWhileTheWitnessesChange`.

**What is left.**

| Case | Is the wait forced? |
|---|---|
| A joiner that it named is silent too, or every member that it meant to keep is. | Yes. They may be confirming writes behind a cut, and the others see just what they would if those had died before the swap. A need for three disks does not help: the two are most of that config, so they can evict the third and prove reads. |
| All members lost power. | Yes, [by S9](lone-restarted-member-waits.md), whoever the silent one is. |
| The holders changed again during its change, or since a change that only took nodes away. | No. An intent has only one digest of the next witnesses, and nobody can then name them. |
| So many old witnesses have freed their copies that half are silent. | No. They keep their intents, but a node with no copy answers no canvass. A story in which five holders become four waited under 10 seeds of 25. |
| The members that it meant to keep are all in one region. | No. The successor would have to enlist a far joiner that holds all commits of both configs. |

**Narrowed.** A restart of the store now means that a control member started while the others had no majority without it. One member of three that restarts beside two which run on [no longer counts](../check-in-before-voting.md).

**Test.** `TestP5OutlastsAProposerThatDiesBeforeItsSwap` is of the second case, and is expected to fail. `TestFaults` reports a random run as this bug if a node logged the wait during that fault, and every check holds outside it.
