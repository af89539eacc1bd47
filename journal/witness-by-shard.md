# A folder that still catches up is a witness shard by shard

Rule S10 asks two things of a node after a restart of the control store: a vouch, and testimony from a folder that has lost no intent. Both rested on one flag for the whole folder, set once
every copy had had a proof. [One large shard so stopped the failover of seven small ones](bugs/rebuilding-member-blocks-failover.md) for 124.5 s, and for good if the node restarted.

## The rule, and why it is safe

Intents, epochs and proofs each belong to one shard. Another shard's proof says nothing of what this one's copy has forgotten, so waiting for it added no evidence.

| A copy counts | Why it hides no swap |
|---|---|
| As intact, once it has had a proof from after this boot | This is the old rule, as it was for a node with one shard. Its testimony names only synced commits. |
| As intact, if it had such a proof in a boot that the folder still verifies | The same, across a restart. The boot is recorded only once the log is synced, or the restart could lose the epoch that the proof showed. |
| As intact, if the folder verifies the run that its config lists | That run began before the config was stored. Every intent on the config, and every later epoch, came later still. What the folder lost is older. |
| As having vouched, if the listed run has named itself to the store | It does that only after it has heard of the restart, and has checked the store against all that it has seen. By the last row, that covers every swap of this config. |

A verified boot can be a restored snapshot's. That is so for an intact folder too, and such a copy is doubted in the same way until its note or a proof clears it.

The two middle rows fail if intents are missing although the boot is verified. So they do not apply, and no earlier run is named, until such a folder has caught up in full:

- The node has run from another folder in between. That check passed over folders that had never caught up, and now passes over only those with no earlier boot.
- The file of intents was damaged, which erases no boots. My first version missed this. The simulator has no such damage, and I found it by reading who clears the flag.
- The standing is lost, which records those two.

No message or file has a new field. An older proposer reads the same flag in a testimony. An older witness still waits for all its copies.

## Options

| Option | Result |
|---|---|
| Seat only intact nodes | Not built. A repair may have no other recruit, and a seated member's folder can be damaged later. |
| Ask for no vouches for a config that was stored after the restart | Not built. It does not help when the store restarts after the node has its seat. |
| Count only the present run's proof and the listed run | Built first. It passed five stories of six. If the node and the store both restarted, one swap went through and the next waited for good, since the node was a follower by then. |
| Also record each copy's proof in its seats | Chosen. A folder that catches up pays up to one more fsync of its log for each shard, and saves its seats as shards arrive. An intact one pays nothing. |

## Measured

| The tester's script, on five real nodes | Before | After |
|---|---|---|
| The primary is killed after the calm minute | 124.5 s | 0.1 s |
| The same after a drain | 124.5 s | Under 0.1 s |
| The copying node restarts 3 s later | No write in 60 s | 3.2 s, of which the script waits 3 |
| It is killed with the primary, and starts again | Not run | 0.2 s |

Seven random mixtures of rollbacks, resumes and forgotten swaps passed 4,135 new seeds. A simulated folder catches up within moments, so those seldom reach the new rule.
Five of them therefore also ran in a patched simulator, in which half of the folders never became intact as a whole. They passed 1,662 seeds.

## What still goes by the whole folder

- A follower's answer to a recovery (S9). That costs at most the 2 s that a recovery gives its followers.
- A follower's vouch. It matters only if that follower then falls silent while others may have gone back.
- A rebuild of a lost control store, which counts such a folder as a lost disk. That errs toward asking the operator.
