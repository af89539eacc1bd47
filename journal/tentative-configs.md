# A config is tentative until it has taken effect

## The problem

Vouches guard the swaps that follow a restart of the control store ([S10](../docs/protocol.md#s10-witness)). Nothing guarded the configs that the store held at that restart.
One of them may be a swap that nobody heard of, and whose rival has taken effect: a dead leader had only logged it, or the store was restored twice. Its members [then led beside the rival's](bugs/logged-swap-outlives-its-rival.md).

## The rule

F is a config, A is stored by a swap from F, and B is a rival of A.

1. **The first entry of every epoch is an empty one with the digest of its config.** For a takeover that is the start entry. No write waits for another one.
2. **A swap stores A as tentative,** with F, F's witnesses and the last restart. A's primary **settles** A a second after an entry of its epoch has committed. A swap from A ends that state too.
3. **A store that has restarted since hides a tentative A.** It answers with F, takes swaps from F, and takes none from A. To S10 that is a forgotten swap.
4. **A node that has seen past F does not vouch** while A is hidden. It accuses the store only if it knows of a rival of A, or of a later epoch.
5. **A node reveals A,** until the next restart, in three cases.
   - It is A's primary, and the listed run has adopted A, or its log has A's first entry.
   - Its log has A's first entry, and shows it as committed. Its seats keep that once the log has dropped the entry.
   - Enough nodes have **assented**, which says that they know of no rival. Those are the members of F and of A, every node that an assenting node's intent names, and all of F's witnesses but the few that a large group may always do without. Emptied ones count toward those few. A node whose log reaches the epoch assents only if it can tell that this is A's.
6. **A control member answers no read of a config, and no swap, while it knows an unpaid [debt](debts-travel-with-raft.md).** It checks before and after the call. A client of an outside etcd reads a tentative config again, once it has examined most members as for a swap.

With `--no-snapshot-restores` Raft forgets nothing, so no config is tentative, and any node reveals one from before the setting. A swap then waits for no vouches, so only a tentative swap may replace a hidden config.

## The argument

The claim: **the store never answers with A once a rival has taken effect.** A late answer, which the store gave before it forgot A, is the case that S10 already covers: A's primary believes only a new answer.

**1. If B has taken effect, a history that holds A has a restart after A when it answers.** B was committed, and that history lacks it. So either all its members have restarted, and serve nothing before they record that, or one of them has drawn a debt.
The entry that commits A there, and the reply to a linearizable read, each come with a Raft message from a member that knows the debt. So the answering member knows it when the call ends, and by rule 6 it answers only after a payment. A's swap is conditional on the restart before it, so the payment lies behind A.
A that was stored *after* the payment is an ordinary swap, which has waited for vouches.

**2. So A is hidden, unless it was settled or revealed.**

**3. A settled config has no rival.** An entry of its epoch has committed, so it has taken effect and every member has it on disk. No rival had taken effect when its primary adopted it, by induction. And S10 lets none be stored afterwards, just as after a confirmed write. The same holds for the second case of rule 5.

**4. A's primary may reveal it.** That node's listed run has adopted A, since only that run writes the first entry. By induction no rival had taken effect then. A later swap from F had to hear this node, which the intent names, and this node would have shown the later epoch.
The exception is a swap that passes it over. That one skips A's epoch and keeps only members of A, so it is a successor of A and no rival.
The primary's disk may be lost afterwards, and then a rival can be stored. That is why revealing lasts for one restart, and only a commit settles.

**5. The assents may reveal it.** Let B have taken effect. If it committed an entry, each of its members has B's first entry on disk, by rule 1. If its primary only leads, that run has B in memory. If a joiner took over from it, that one has seen B and a later epoch.
B's primary is a member of F. Its joiners are named by an intent that most members have, or enough witnesses that one of those assents. So one of these nodes is waited for, and does not assent.
A log that was trimmed past the first entry is judged by the members that its node has saved for the epoch, and abstains if there are none.

**6. Hiding is safe.** S10 allows a store to forget any swap if it records a restart. Rule 4 only replaces an accusation with silence, and a swap counts no silent node.

## What it does not cover

- Swaps below feature level 5. The stored form is new, and `6e8a7280` could not read it.
- A store that [goes back with no restart](bugs/store-goes-back-unnoticed.md), and an outside etcd whose paused leader answers a swap within its timeout.
- A rival whose members have all gone back, and whose successor has only nodes that were neither F's witnesses nor joiners. The assents do not count a proposed config's witnesses, as S10 does. No story plays this.
- A *node's* disk that is restored forward, into a history which was given up. Step 4 then fails, but so does every rule that trusts a log. The fault model has only disks that go back.

## What it costs

- **A failover waits for nothing new.** The swap is about 250 bytes longer for each shard. It is followed a second later by one more write for each 120 shards.
- A swap that keeps its primary logs one empty entry, where only one that dropped a member behind waiting writes did before.
- A swap that replaces a hidden config takes two calls.
- **A loss of power in the middle of a failover.** If every node returns, it needs no operator at any moment, which a test sweeps in steps of 0.5 ms. If the old primary stays away, it needed one until the swap had committed in the store. It now needs one until the new primary has synced its start entry, which is one reply and one fsync later.
  No rule can do without that. The nodes that return have the same disks as if the old primary had stored a rival with two followers, and the store had then revived this swap.
- **Two primaries that die in turn, and a restart of the store,** [stop the shard](bugs/hidden-config-waits-for-dead-members.md).

## What a second reading found

| Mistake | Result | Fix |
|---|---|---|
| Assents were counted among the witnesses of the judge's own config, or of the layout. | A had excused the two followers that held B's writes. A was revealed without them once B's primary was restored. | The list is read from the store. If the swap did not know it, all holders stand in. |
| An emptied witness counted as heard. | In a group of 15, four emptied nodes and three silent ones hid B. | An assent says whether its folder is intact. |
| A node judged an answer by what it knew when that arrived. | It had learnt of a later epoch meanwhile, and accused a sound store. No sync set could change until a rebuild, although nothing was restored. | It reads again before it accuses. |

The simulator could not find the last, since its nodes read and judge in one instant. `rescue/hidden_test.go` has it on real processes, with both ways to reveal a config.

## Options

[The bug's page](bugs/logged-swap-outlives-its-rival.md) has those that failed earlier. These were tried on paper, on the way to this rule.

| Option | Result |
|---|---|
| Any node that has seen the config marks it | A follower can read A before the store forgets it. It is silent while the members vouch and B is stored, and marks A after the second restore. Only the primary's adoption excludes a rival. |
| The primary saves the digest in its intents | A commit must wait for that file, which takes two fsyncs, or a loss of power leaves committed entries that nobody can attribute. That slows every failover. |
| It saves the digest while its swap is on the way | That is free, but shows only what it proposed. Its log may be the rival's. |
| A random part in each epoch | Every disk would name its config with no new entry. But epochs are compared with their successors throughout, and users see them. |
| No hiding: a swap from A also hears F's witnesses | An intent of A's epoch replaces that of F's, and the dead old primary would hold every recovery. |
| A key of its own for the replaced config | A swap must then test "missing or recent", and etcd has no "or". One range of values does it. |
| No assents | A loss of power between a secondary's fsync and the primary's would need a rebuild. |

**Tests.** `TestASwapThatWasOnlyLoggedCannotReplaceOneThatWasStored` plays the dead leader with three real members, and `tentative_test.go` has the store's side. The stories are in `revived_test.go`.
`TestReviving` draws both cases at random, and 9 of its 60 fixed seeds fail if the store hides nothing. `TestForgetting` now also revives swaps and forgets that configs were settled. No test plays the paused leader of step 1 with real members.
