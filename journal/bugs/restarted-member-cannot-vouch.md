# A restarted member that cannot reach a restarted store stops a failover

Status: open. [`--no-snapshot-restores`](../what-a-recovery-waits-for.md#without-restores) ends the wait.

**Found by** the stories of [a member that still copies another shard](rebuilding-member-blocks-failover.md). It has been shown only in the simulator.

**How it shows.** The primary dies, and a control member restarts. A secondary is killed and started, and cannot reach the store. The other secondary has run on and reaches everybody, and yet the shard
takes no write, in groups of five and of eight. `status` says that it waits for the silent nodes. With any one of the secondary's restart, its cut and the store's restart left out, the failover takes under 10 s.
The shard goes on once that secondary reaches the store, and nothing is lost.

**Cause.** The dead primary and the secondary's listed run are most of the members, so they could have witnessed a swap that the store has forgotten (S10). The secondary's note proves that its disk has all of that run.
But it names the runs that it speaks for only to the store, when it vouches. Its answer to the proposer says just that its disk shows no gap, which counts only from the listed run itself.

| Option | Result |
|---|---|
| Believe that answer from any run | Built in the simulator. It ends the wait in both groups, and the stories of S9, S10, S13 and S19 and the random rollbacks still passed. But a folder that has gone back with its note shows no gap either, although the config lists a later run. Such a member hid its own takeover, and the epoch was given out twice under ten seeds of ten. `TestS10AMembersOldFolderDoesNotSpeakForALaterRun` now guards against that. |
| Name the runs in the answer too | Not built. It would probably end the wait, which is therefore not forced. It changes a message and the rule on which S10 rests, where the first option's loss got past every existing test. |

**Narrowed.** A restart of the store now means that a control member started while the others had no majority without it. One member of three that restarts beside two which run on [no longer counts](../check-in-before-voting.md).

**Test.** `TestARestartedMemberNeedNotReachARestartedStore` is expected to fail.
