# What a recovery waits for

## The problem

The rules against restored snapshots made shards wait, and ordinary events ran into them. In 215 trials on real processes with `6e8a7280`, 39 needed an operator. Half of those needed `--accept-loss`, although nothing was lost.
A loss of power after which one machine stayed away stopped every group of five or nine. So did a follower that an autoscaler had ended long before.

## The one assumption

Call a node **blind** if it is silent, or if it has no proof that its disk has not gone back. The assumption is that any number of blind nodes may have gone back, together with a control store that has restarted. The rule is to wait while a silent witness, with other blind ones, could have confirmed a write that nobody who answers has.

A shard that goes on in some state also goes on in every run that leaves the answering nodes with the same bytes. So the rule is the weakest one wherever such a run exists in which a silent node holds a confirmed write. The pages in `bugs/` give that run for each wait, and name the three that are wider than their proof: [one](bugs/restarted-member-cannot-vouch.md), [two](bugs/k22-proposer-dies-before-its-swap.md) and [three](bugs/rebooted-joiner-waits-for-a-dead-member.md).

## More witnesses cannot spare a small group its dead follower

The hope was that a change of members could need so many witnesses that one dead follower could hide none.

**After a loss of all power, no count helps.** Take any rule under which a follower F can become a member with no operator. In run 1 the power fails, and F is destroyed. In run 2 the power fails at the same moment, every disk but F's is saved, and all nodes start. F becomes a member with as many witnesses as the rule asks for, which may be all. A write is confirmed. The power fails again, the saved disks are put back, and F is slow to start.
The nodes that answer have the same bytes in both runs. So a rule that goes on in run 1 loses a write in run 2, although the member F is intact. The witnesses do not matter, since they go back too.

**Nor does it help to bound the restores.** Assume that only two disks and the store go back, as in the stories. In a group of four, c dies and F must take its place within 10 s (P5). Only a, b and F can witness that. If a and b are restored and c returns, nobody who answers has a trace. That is `TestS10ARollbackPastTheArrivalOfASilentMemberWaitsForIt`.
In a group of five, a rule could ask for a fourth witness. Then no member could be replaced beside a dead follower, so the dead follower would stop a plain failover, which is far commoner.

**With nodes that have run on, the counts only trade places.** Of five nodes in three regions, one region with two is lost. P5 requires that a lone member and two followers go on, since that region may have had two members. So those three can witness a swap by themselves.
Now let the lost region have the two followers, and let that member reboot with a control member. The same three are blind, and the store has restarted. A count under which they cannot hide a swap is one under which the loss of the other region stops the shard. [Rounding the half up](bugs/most-nodes-are-not-enough.md) was built earlier, and failed six stories for that reason.

So the counts stay. What can change is who is counted, and what is assumed.

### A reboot after the loss of a region

The wait is forced in a group of nine too, as long as half of the witnesses, rounded down, may go on. The release promises that.

- In run 1 a region with three followers is lost. The member c reboots with one of the two control members that are left, so the store restarts. The five others have run on.
- In run 2 those five are only cut off. c and that region are four of nine, in two regions and with most of the store. They take the shard over and confirm a write. Then that region loses power, and c and its control member are restored.

The five and c have the same bytes in both, and hear the same silence. So a rule either waits in run 1, or stops the four of run 2. `TestOneRebootAfterTheLossOfARegionStopsNoGroupOfNine` and `TestS10FiveOfNineWaitForARegionThatWentOnWithARestoredMember` play both.
The same holds wherever a region and one node make half, which with three even regions is up to eleven nodes, and thirteen. The wait ends with the region's first minute, and a follower's reboot never causes it.

Unlike in a group of five, the other choice would not break P5 for the loss of one region. Two forms of it were weighed, and neither was built.

| A lone member needs | It spares | It stops |
|---|---|---|
| Half, rounded up | Groups of nine, eleven and thirteen | A lone member with just four of nine, and so on |
| Half, and not all the others in one region | Groups of six or more | A lone member that has only one other region left |

Each takes back a failover that the release makes, to spare one minute. A recovery could also rely on the higher count only for a config from which no node of that release can have swapped, and nothing on a config says so once it is settled.

## Excusing a silent node

**The rule.** The planner marks a node that has been silent for a minute. The witnesses of a new config are the shard's holders without the marked ones, and a primary stores such a config as it does after any change of the holders. The minute decides only when that happens.

**Why it is safe.** Let W be the witnesses of a config, and let X be excused, and so not in W.

1. The swap that stores W is witnessed among the old list, and names W in its intent. If the store forgets it, the recovery goes by the old list, and waits for X as before. Nothing here is new: the planner could always take a node out of a group.
2. A swap from that config needs most of its members, or half of W. X counts for neither. A recovery counts the blind ones among the same W, so the two still meet.
3. X can become a member only as a joiner, whom the intent names. It can become a witness only by an intent that has the new list. A recovery that finds either intent waits for X.
4. So X's silence hides a write only if every node that saved that intent, and every node that saw a later epoch, has gone back with the store. To make those many, such a swap waits up to 1 s for all the followers in W, or in a large group for more than a recovery can do without.
5. A rebuild of the store counts among W if a node that answers has read it. Otherwise it takes fewer than half of the holders for too few to have witnessed a swap. So half of W counts only if it makes half of the holders, with the excused nodes that answer. The holders may have changed since the rebuild's layout, so it must also make half of W with the nodes that are still excused. No swap then has fewer witnesses than before, unless the excused nodes have left the layout, or have returned as the holders changed.
6. A wrong mark costs no safety, since steps 1 to 5 do not ask whether X is silent. `TestRandomExcuses` marks any nodes at random.

**What it costs.**

- Step 4 is [one more limit](bugs/rollback-past-the-return-of-an-excused-node.md), and release `6e8a7280` survived that run. It is run 2 above, so no rule both goes on without a dead follower and survives it. The choice was between that run and every autoscaler.
- By step 2, a member that loses both others before the excused nodes have returned cannot go on with those. If it could, one restored disk and the store would be enough for a loss. Three witnesses always stay, so that a group of three still goes on with any two.
- Each node that is away for over a minute costs two more swaps for each of its shards, which stop no write.

| Option | Result |
|---|---|
| A recovery gives up on a follower after some time | Run 2 above needs no more than a slow start. |
| The primary decides who is silent | Proposers would then name different lists, and a list that nobody can name makes a recovery wait for the whole cluster. The layout gives all the same one, and `status` can read it. |
| Keep the list, and store the excused ones beside it | A recovery must also know that set for each proposed config, so the intent would need a new field. |
| Excuse after 5 s, or at once when a region is lost | Not built. It would shorten the exposure after a lost region. But regions that lose power in turn would then meet the second cost, and every rolling restart would store configs. |
| Half of W is enough for a swap | A lone member could go on after an autoscaler. But the rebuild would trust a count that no longer holds. |

A second reading found two gaps. Step 4 took only a longer list for a return, and so missed a node that came back as another was excused. Step 5 counted among today's holders alone, so three of nine could witness a swap once one had been removed or two added. A third found that the fix [forgets the nodes that return](bugs/rebuild-miscounts-excused-witnesses.md), and so the rebuild now asks for W.

**A wrong guess.** I first let every swap name the layout's witnesses. Under one seed of a hundred, a member recovered with a saved layout from before the mark. Its own intent named the dead nodes as the next witnesses, and all three members waited for them for good. Keeping the list in the recovery alone was not enough, since the swap that brings the other members back did the same. Now no repair adds witnesses.

## Without restores

The other way is to drop the assumption, which only an operator can do. `--no-snapshot-restores` is in the layout, so it reaches a shard that waits, and outlasts the store.

**Why nothing is lost.**

1. A verified disk holds all that the listed run has acknowledged. A folder that was emptied, damaged or copied has erased its boots, and is not verified. Every commit needed that run, so one such disk has them all.
2. Raft forgets no committed swap unless a member's disk goes back. An emptied or copied member joins under a new identity, and a damaged database is refused. So the stored config is the last, and no vouch is needed.
3. A machine whose clock steps has not been resumed. Proofs of freshness have their own rules for stopped clocks, which do not change.
4. Only a rebuild still needs intents. It goes on if at most one node is silent or has lost its disk, or if every member answers with its own. An intent on the proposer and on one more node that the old layout has meets both cases.

**A hole in step 2.** etcd takes any missing end of its log for a torn write. A member whose log was cut short would have voted with it, and only the vouches caught that. It now compares the log with the entries that its database has applied, and joins afresh if it is shorter, or if the database is missing too.
Damage that takes only entries which it had not yet applied, about those of its last 0.1 s, looks like a disk that lies about fsync. So a swap still gives the running nodes 2 s to show a later epoch. That time is no part of the argument. It also limits the harm of a wrong word.

| Option | Result |
|---|---|
| Only count verified disks as whole, and keep the vouches | A lone member would still wait for half of the members after every loss of power. |
| Go on heeding the hypervisor's counter | It needs a second kind of absence, for a case that the operator has ruled out. |
| The flag alone, which the planner applies when it starts | A member that kept the flag would turn the setting on again, after an operator had turned it off to take snapshots. So the command's word stands above the flag. |

No code could be deleted, since the default keeps every wait.

## Regions that lose power in turn

The drill stopped a group of five in which no node was dead. A node was ready 0.9 s after its region's power had returned, and the control member beside it had not yet checked in. The next region then took a second control member and two members of the shard. So the store counted as restarted, and the last member had to wait, [which is forced](bugs/k39-lone-member.md).
The mistake was in `/readyz`. A rebooted node now fails it while a control member does not listen, for at most 5 s, since that member may be gone. A member that takes longer than that to start still leaves the gap.

## Measured

These are runs of `cascade verify events` on three processors, which up to five clusters and other work shared. So the times are pessimistic. The counts are trials that took no write for 20 s, over 5, 9 and 20 nodes.

| Events | `6e8a7280`, by an earlier script | By default | With the setting |
|---|---|---|---|
| Reboots, pauses, and losses of power from which all machines return | 0 of 95 | 0 of 30 | 0 of 35 |
| A loss of power, and one or two machines never return | 23 of 38 | 9 of 12 | 1 of 22 |
| A region is lost | 0 of 12 | 0 of 6 | 0 of 7 |
| The same, and a machine with a control member reboots at once | 4 of 12 | 3 of 6 | 0 of 11 |
| The same, a minute later | Not run | 0 of 10 | 0 of 7, with no minute |
| Regions lose power in turn | 3 of 9 | 1 of 3, and 0 of 11 after the change of `/readyz` | 0 of 7 |
| An autoscaler, then a failover, or `remove` and a loss of power | 0 of 40 | 0 of 12 | 0 of 14 |
| An autoscaler, a minute, and a loss of power | 9 of 9 | 1 of 10 | 0 of 7, with no minute |

Two of these stops were only late: the one with the setting, and the autoscaler's. In both, the control store took over 10 s to start on the starved processors, and `status` showed every shard writable just after the 20 s, with no node started. The last full run with the setting had three clusters at a time, no stop in 42 trials, and no wait over 10.3 s.

A reboot at once after the loss of a region still stops groups of five and nine by default, as [it must](#a-reboot-after-the-loss-of-a-region). A later run of that row stopped 2 of 3 trials for each of those sizes, and 0 of 6 with the setting. No trial lost a write.
