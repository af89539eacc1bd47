# Members that are resumed together go on in their old epoch

Status: fixed from feature level 4 on, for machines that show a sign of their absence. [With no sign](resumed-with-no-sign.md) the loss is forced.

**Found by** `TestRandomSnapshots`. It has been shown only in the simulator.

**How it showed.** A follower becomes a member, and stays away later. Every member of the config before is then resumed from a snapshot of its memory, or was paused through the change. They acknowledge each other, and commit without the new member's writes. A resumed primary that reaches no such set commits nothing, but it can log entries of its old epoch, which a rebuild may then rank above the new member's last ones of that epoch.

One resumed member was enough, if it had taken over while both others were paused or cut off.

**Cause.** A config ends only because the member that swapped it acknowledges nothing more in it. A resumed member has forgotten that. Rule S19 compared its log with the other members', which cannot show that their config is the last.

**A wrong proof.** The members cannot tell such a resume from a pause, and a healthy shard must go on without the store. That was taken to show that no fix exists. It shows only that one of the two promises must give.

| Option | Verdict |
|---|---|
| The primary swaps the config for itself | A secondary may be the one that has forgotten, and every step of a clock would cost each shard an epoch. |
| Only members that were all away confirm their config | It leaves the loss beside a member that was cut off. |
| Only the store confirms it | Any step of a clock would stop the shard while the store is down. |
| Each node that was away confirms it, with the store or the witnesses | Chosen. |

**Fix.** A node that was away acknowledges nothing, answers no shared round and commits nothing until it has confirmed its config. The store does that if it has not restarted, or if this run has vouched for it since. Otherwise the node hears the witnesses that a swap would have to hear.
The first version asked on the next tick, which held writes up for longer than two stories of clocks allow. It now asks in the step that shows the absence.

**Cost.** After an absence of a member, writes wait for a few calls to the store, or in a group of under six for one round trip. If the store is down or has restarted too, a small group [waits for its silent nodes](absence-beside-a-dead-node-stops-the-shard.md).
Six stories of clocks froze a member with the third host dead, and took the store down to prevent a takeover, which is that wait. Their store now only holds the swaps back, and they claim the same.

**Tests.** `TestS19ResumedMembersDoNotGoOnInTheirOldEpoch` and `TestS19AResumedSecondaryAnswersNoPrimaryThatItHasDeposed`. `TestRandomSnapshots` now resumes any set of nodes. `TestS19MembersThatWereOnlyAwayGoOn` guards the cases that need not wait.
