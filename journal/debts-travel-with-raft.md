# The debt of a restart travels with Raft's messages

## The problem

A restarted control member that gets no commit [votes once a majority has promised](check-in-before-voting.md) to record a restart. It counts them against the newest list of voters that it has heard of.
Members that were restored from before two changes of membership are a majority of their own list, and none of today's roll call. They [elected a leader that gave an epoch out again](bugs/old-members-promise-only-each-other.md). No rule that counts against a list can close that, since the list is on the disk that went back.

## The rule

1. A member that starts from its folder without a commit draws a **debt**, which is a random name. So does a member that was its store's only one. A member that gets a commit takes over the debts that the giver knew after it.
2. A member takes no Raft message until it knows every debt that the sender knew when it made the message. It keeps them, paid or not, for as long as it runs.
3. After a swap's roll call, the member looks in its own copy of the store for a key for each debt that it knows. If one is missing, it records a new restart and those keys in one transaction. The swap is conditional on the last restart, so it then loses.

etcd has no hook for the messages that it sends, but each passes one member's handler of the peer port. A sender writes it on a stream that the receiver has opened, and holds the write until it has told the receiver of any new debt. Or it posts the message, and the receiver first calls it back.
Both calls go to the address that the other member gives in its own request, so members that have moved are found. The call names the member that is meant, and any other refuses it.

## The argument

The claim is that of the check-in, with no exception for lists: **if a history lacks an entry that was once committed, no swap passes its roll call there before that history has a restart from after the loss.**

Let R start without a commit, and draw the debt D. R may have forgotten entries and votes. Call a run of a member *clean* if it does not know D.
If several members have forgotten the entry, D stands for any of their debts, and a clean run knows none of them.

**1. Clean runs see a correct Raft.** By rule 2 a clean run has taken no message from a run that knew D. For the clean runs together, R crashed at its restore, and each other member crashed when it learnt D. Raft allows for any number of crashes, under any changes of membership. So a clean leader has every committed entry.

**2. A swap's member knows what its leader knows.** The roll call includes a linearizable read, which the member makes as the leader, or which the leader answers with a Raft message. So if the history lacks an entry, the leader is not clean by step 1, and the member knows D when the roll call ends. That holds too for a deposed leader whose heartbeat R has answered.

**3. It then finds a restart from after the loss.** The key of D is written only together with a new restart, and only after R has drawn D. Every swap that R can have forgotten was sent before that, so it is one of those that the nodes' vouches cover ([S10](../docs/protocol.md#s10-witness)).
The member looks in the history to which it will add the swap. A payment in another history does not count, such as one that the restored members made as a quorum of their old list.

**4. A member X that knew D restarts.** Its log may hold a history that lacks the entry, and it has forgotten D.

- Without a commit, it draws a debt of its own. That is later than D, and stands for D from then on.
- With a commit from a giver that knew D by then, it knows D again.
- With a commit from a clean giver, the leader was clean, and so was a majority without X that holds every committed entry. That is step 1 of the check-in, after which neither X's vote nor its log can displace such an entry. If X's log is of another history and wins an election, step 6 of the check-in applies as before.

**5. A late message.** A posted message may arrive after its sender has restarted, so that the next run answers the call. That run is one of the three in step 4. While it checks in, or waits without data, it refuses the call, and the message is dropped.

**6. Members share a restart.** Each used to record its own beside the payment. Now a member names its debt when it checks in, and a promise is to learn that debt. Both the member and those that have promised serve once their own history has paid all that they know.
That is a restart from after the caller's start, which is all that step 3 needs. It may have been paid while the caller still waited, but then a majority has committed without the caller, which is step 1 of the check-in. A history below level 5 has no payments, so there each still records its own.

## What it does not cover

- A history in which the store does not yet need feature level 5. The keys are a new stored form, so only the promises hold there. A member of `6e8a7280` has no such path, and counts as one that was told.
- A swap that passed its roll call earlier, which [tentative configs](tentative-configs.md) cover, and [a member that is resumed with its memory](bugs/store-goes-back-unnoticed.md).

## Options

Only the last was built. The others failed on paper.

| Option | Result |
|---|---|
| Wait some seconds for more answers | The candidate may return just after that. |
| Talk only to peers that have promised, and pass nothing on | The leader that R has elected cuts another member's log, and both die. The rest elect a leader that owes nothing. |
| Pass a debt on only until this member has paid it, with nothing stored | This was the first design. Two restored members pay in a history of their own, at their old terms. They then vote for a member whose last term is higher, and whose history has no payment. |
| Pay each debt once in each run, with nothing stored | Every member that joins or restarts would put the store in question again. |
| Carry the debt in the high bits of the term, which Raft spreads by itself | It needs no gate. But R must choose bits above any that it has forgotten, which only a clock can suggest. |
| Debts in place of promises | The argument above needs no promise. They stay because they are all that level 4 has, and they tell a member when to stop waiting for a commit. Once level 4 is gone, one commit can excuse a restart, and `resumption.owe` can go. |
| Debts beside promises, with a key for each payment | Chosen. |

## What it costs

- A swap makes one read of the member's own copy, if the member knows any debt. It makes no further call.
- A stream waits for one call when it opens, and for one after each new debt, if its sender knows any. A posted message always waits for one, but etcd posts only snapshots, and messages for which it has no stream.
- So a store that has lost all power is back a little later. Five members on one busy machine, behind proxies that made each round trip between them 100 ms, were killed and started seven times with each build in turn. All served after 2.85 to 3.0 s (median 2.90), where the build before took 2.5 to 3.0 s (2.64).
  I took that for the handshakes of those calls, and had each member call the others as soon as it started. That gave 2.80 s against 2.57 s, so it was not kept.
- Raft used to work between two members of which only one could call the other. It now needs both directions.
- The store keeps an empty key of 43 bytes for each start without a commit.
- The debts of a rolling upgrade are paid when the level rises, so the nodes vouch once more then.

**A second reading** found no hole beside the logged swap. It followed a call that is made ahead of need, a stream whose reader restarts, and a snapshot from another history, which is why a member may not remember that it has paid.
A member keeps every debt while it runs, and a call holds about 36,000. So that many starts without a commit, beside one member that never restarts, would stop Raft until that one does.

**Tests.** `debts_test.go` plays the loss, a debt that reaches a follower through the leader on open streams, a posted message, and the level. No test plays the payment in another history of step 3, or the second case of step 4.
