# A restarted control member checks in before it votes

## The problem

A disk that is restored in place looks like any other, so a member that starts from its folder may have forgotten entries and votes. The store copes by recording a restart, after which swaps wait for the nodes to vouch ([S10](../docs/protocol.md#s10-witness)). That record goes through Raft, so the member had to vote first.
One restored member of three could thus elect a leader that lacked a swap, and stall before its record. [The same epoch was then given out twice](bugs/restored-member-votes-too-early.md), in three runs of three.

The record was also made far too often. Every restart of every member put the store in question, and nine known stops of a shard began with that.

## The rule

Before a member with data starts etcd, it calls the others on their peer ports. Each answers in one of two ways.

- **A commit.** It has recorded every restart that it owed, and has then committed an empty entry. It tries for 3 s, which covers an election.
- **A promise.** It will record a restart before it answers another roll call, serves a key or gives a commit. A member that is itself waiting, or has yet to record its own restart, promises at once.

The member starts after one commit, or once a majority of the voters has promised, counting itself. It records a restart before it serves, unless all of these hold:

1. A majority of the voters has given commits. That must be so both of the list in its folder and of the newest list that it has heard.
2. It has promised nobody while it waited.
3. Once it has caught up, its last restart is the one that the commit named.

## The argument

The claim is this: **if a history of the store lacks an entry that was once committed, no swap passes its roll call there before it has recorded a new restart.** That leaves out a swap whose roll call was earlier, which [can lose writes](#what-it-does-not-cover), and members that are two changes of membership behind, which [debts](debts-travel-with-raft.md) cover. Call the restarted member R. Until R starts etcd it is only a member that has crashed, which Raft allows for.

**1. A commit makes R's loss harmless.** The entry was proposed after R's call, so R has not acknowledged it, and a majority Q without R holds it. Each member of Q holds the whole log up to it. That includes every entry which R had helped to commit, since R had not yet been able to break Raft. Any later leader needs a vote from Q, so it has them too. A deposed leader cannot use R's forgotten term, since it needs a member of Q as well.

**2. R casts no second vote.** With five members, R may have voted for the present leader, and a rival of the same term may have been paused with two votes. R's vote would give that term two leaders. So R writes the commit's term into its log, as one in which it has voted. A vote that R has forgotten in a later term is harmless: that candidate lacks the entry, so nobody in Q votes for it.

**3. Without a commit, a majority P has promised.** A history that lacks an entry begins after R has started, and so after every promise. Its leader is new, or was deposed while it was paused. A swap needs a roll call of a majority, begun under the present leader and term and within the last 1.2 s. That majority includes a member of P, which first records a restart. If it does so in the new history, the claim holds. If it had done so earlier in the old one, that was a commit after R went down, by a majority that either lacked R or had brought R up to date, and step 1 applies.

**4. A member that dies midway.** Promises are kept in memory. Let X be in P, whether it is R or another, and let X restart before it has paid. X then records a restart as any restarted member does, unless a majority K without X gives commits. K and P share a member Y. If Y had promised before its commit, it paid first. If it promised afterwards, then R was still waiting, and that commit was one without R. If Y has restarted too, the same argument applies to its own check-in, which was earlier. This is why one commit is enough to vote, and not enough to skip the record.

**5. Two restored disks.** Neither takes part in Raft while it waits, so a commit needs a majority without both. Of five members, the other three can give one, and nothing is lost or recorded. Of three, or with a third member down, there is none, and step 3 applies. If the first has started by the time that the second calls, the first can help to commit only once it holds the whole log, or has recorded a restart.

**6. A member that is ahead of a store which went back.** The others have made a new history with a new restart, and give it commits. It may then win an election with its old log. Its last restart is not the one that they named, so by condition 3 it records one. As a follower it finds the difference by comparing itself with its leader, as before.

**7. Learners.** A learner checks in too, since it may have been promoted without knowing it. Only voters count towards a majority, so a learner's promise counts for nothing, and a learner does not count itself. A learner's commit is as good as any for step 1.

**8. Changes of membership.** Step 1 needs no list. For step 3, each answer carries its member's voters and the index as of which it has them, and R goes by the newest. Raft changes one voter at a time, and majorities of two lists that differ by one voter overlap. So P meets the roll call unless every member of P is two or more changes behind. Members that were restored from before the store grew could form a quorum of their old list, and condition 1 makes them record that.

**9. Who is answering.** A call names its store, and a member of another store refuses it. An answer names its member, so one that is reached at two addresses counts once. R asks every address in its folder, in `--members`, in an answer, or in the header of a call from its store. So members that have moved find each other.

**10. A member without data** has no such path, and counts as a promise. It never answers a roll call under its old identity, and gets a new one only through a quorum.

## What it does not cover

- **A member of `6e8a7280`** has no such path either, and counts as a promise that it does not keep. Waiting for it would stop the first member of every upgrade. So the claim holds once all members run this release, and until then the store is as safe as it was. Nothing new is stored, so the rule needs no feature level, and a member can go back.
- **Every member of P is two or more changes of membership behind.** Members that were restored together are enough, since they wait for no other answer. Two changes after the check-in would do the same, if R took part in both without recording its restart. That was [a bug](bugs/old-members-promise-only-each-other.md), which [debts](debts-travel-with-raft.md) close from feature level 5.
- **A swap that passed its roll call before the check-in** can commit ahead of the restart. It may have waited in a paused member, or for any time in a dead leader's log. The roll call has always had [this gap](bugs/logged-swap-outlives-its-rival.md), which [tentative configs](tentative-configs.md) close from feature level 5.
- A member that is resumed with its memory does not start at all. That is [a limit](bugs/store-goes-back-unnoticed.md).
- A store of one member, and an etcd of your own, record every restart as before.

## Options

| Option | Result |
|---|---|
| Tell each peer, on the port for nodes, to record a restart | It closed the bug for three members. But 4 of 142 tests failed, for members that had moved or could not reach those ports, and it left five members open. |
| Record a restart whenever a log is cut back | etcd does not report that, and most changes of leader would count. |
| Promises alone | It is safe, but every restart would still put the store in question. |
| Commits alone | A store whose members all restart would never start. |
| Promises on disk | One commit would then excuse a restart. But the disk is what cannot be trusted. |
| Both, with the voters of the folder, by name | This was the first draft. A learner counted itself, any store could answer, a member that stayed never found those that had moved, and steps 2 and 6 were missing. Those were found by writing this argument, and not by a test. |
| Both, as above | Chosen. |

## What it costs and gains

These are from real processes on three shared processors, under writes. A member's start is timed until it serves.

| Case | The start took | A restart is recorded |
|---|---|---|
| One of three restarts, and all run this release | 0.4 to 2.7 s, which includes the election if it led | No |
| Another member runs `6e8a7280` | 0.4 to 0.6 s | Yes |

If the others have no quorum without it, a member waits 3 s for the promise of one that has run on. The store is down for that much longer.

With three and with five members, the store was upgraded from `6e8a7280` one member at a time, restarted whole while mixed, and taken back. A primary was killed at each of five stages. No write waited over 2 s, and no read was wrong. In the store of five, one start of the old release on the way back took 5.5 s, and every other under 2.8 s.

Eight of the nine stops are narrower, and none is closed. Each begins with a recorded restart, which now takes a store that had no majority without the member. [The ninth](bugs/one-reboot-beside-a-dead-follower-stops-the-shard.md) took that already. Their stories restart the whole store, and still show.
One was run on real processes, [three nodes of five](bugs/most-nodes-are-not-enough.md), with one control member of three killed and started. `6e8a7280` took no write within 20 s in three runs of three. This build took one after 0.2 s in all three. The others are narrower by reading.

**Tests.** `TestRestoredMembersCannotVoteASwapAwayUnnoticed` plays the loss with three and five members. The other tests of `checkin_test.go` cover steps 2, 4 and 7 to 10. No test plays the paused rival of step 2 or the election of step 6.
