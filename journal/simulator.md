# The simulator, and whether its tests have teeth

The protocol's dangerous moments are a few milliseconds wide: a swap in flight, an fsync that ends after a fence.
Real processes meet them rarely and cannot repeat them, so `internal/lab/sim` runs the production state machines under
one seed. `docs/testing.md` says how to use it.

## Choices

- **Check against the truth, not a history.** The simulator sees every disk and the true time. It learns of a commit
  from the first log that records it, so a broken promise fails at the step that breaks it, and not at some later
  read. `cascade verify` does the black-box checking.
- **Few kinds of fault in a run, aimed at members and at the moment after a swap.** They pile up instead of cancelling.
- **Any disk may be destroyed.** Silent loss is forbidden even then. The operator steps in only when no member of the
  stored config is intact, so a shard that waits for no reason fails the run.

At commit b480399, seeds 1 to 16,141 all passed: 136 simulated hours, 624,564 faults, 7.4 million commits, 353,289
configs and 3,805 operator recoveries, in 240 s on 12 cores of an AMD EPYC.

## Bugs found in the protocol's code

Each has a story in `internal/lab/sim/regression_test.go`.

| Commit | Bug | Found by |
|---|---|---|
| 5ab1271 | **Lost data.** After finding a broken hash chain, a log restarted at a point that the state held only in memory. The node rejoined as a member whose disk lacked committed entries. | P1, in 2 of 1,720 seeds |
| f82a83c | **A write applied twice.** Requests in a tail that an operator promoted were not remembered. | W2, in 2 of 100 seeds |
| aa5cf6e | A pong named the wrong boot, so no peer ever counted as answering. | Nearly every seed |
| c0be1fc | Recovery waited for ever for a dead member that had once reported a higher log. | Recovery check |
| 2773de3 | Two members that could not hear each other deposed each other some 200 times a second. | Limit on configs |
| 0754a25 | A swap's outcome was never learned if its reply was lost and its reason then passed. | Recovery check |
| eca2543 | A primary whose inbound live lane was stuck was never replaced. | Lasting fault |
| 39f1a6e | A successor waited out the old primary's silence a second time, so followers ran out of proof. | Lasting fault |
| 124d358 | Repeated attaches kept excusing a parent that forwarded nothing. | Lasting fault |
| 964e99a | A follower that missed an announcement kept an old config. | Recovery check |
| 29c0fc1 | A joiner learned only from the slow reread that it was a member, if its primary died while adding it. | A story |
| 957954f | Each change of members restarted the wait for a silent primary. | A story |
| b480399 | A primary that an operator promoted twice stayed in the first generation. | A bug in the simulated operator |

Wrong guesses: a clean run of 1,764 seeds looked like the end. The duel was in it, and showed only as too many
step-downs in the totals; the limit on configs came from that. Faults that end also hid every bug that needs a fault to
stay, until the lasting fault was added. The simulator's own client was wrong once: it believed a late, unlogged
failure after it had sent a repeat, which could still succeed. A client must drop the answer to an attempt that it has
replaced.

## Routine failures, in simulated time

The worst of three seeds, with 0.2 ms local round trips and 0.5 ms fsyncs. No CPU time is charged.

| Fault | Write gap | Target |
|---|---|---|
| Planned handover | 5.4 ms | 50 ms |
| Primary killed | 13 ms | 500 ms |
| Primary paused | 660 ms | 2 s |
| Primary cut off, six regions | 768 ms | 2 s |
| The far member's region lost | 1.14 s | 4 s |
| The primary's region lost | 1.57 s | 4 s |

A region cut off for 60 s took in 1.05 times the committed bytes. The other tree stories assert their bounds (1 s of lag,
1.2 times the bytes, no snapshot, only the stalled node's children move) and pass.

## Breaking the rules

Each row is one edit to a scratch copy of the code, followed by the tests of `sim`, `freshness` and `peer`. It names one test
that failed, without its `Test` prefix, and counts the failed tests other than `Random` and the failed seeds of the fixed 60.

The first attempt, with 100 seeds and a story for each rule, missed 18 of 64 breaks. That led to the check of epochs on the
wire and to `clauses_test.go`. Now 63 of 67 are caught, but only 35 by the fixed seeds: the stories are not optional.

| Rule | Break | Caught by | Tests | Seeds |
|---|---|---|---|---|
| S2 | commit without the primary's own fsync | `S2CommitWaitsForThePrimarysOwnDisk` | 43 | 20+ |
| S2 | commit without a silent member | `ACutOffPrimaryStopsWritesForUnderTwoSecondsInSixRegions` | 24 | 20+ |
| S2 | commit with one secondary | `S2ACommitPositionCountsOnlyAsFarAsTheLogsMatch` | 127 | 20+ |
| S2 | commit before the start entry | `S2AnInheritedEntryDoesNotCommitAheadOfTheStartEntry` | 1 | 0 |
| S2 | a secondary commits past the matched position | `S2ACommitPositionCountsOnlyAsFarAsTheLogsMatch` | 1 | 0 |
| S2 | answer a write before it commits | `S2ACommitPositionCountsOnlyAsFarAsTheLogsMatch` | 110 | 20+ |
| S3 | accept appends from a lower epoch | `S3APrimaryThatSeesAHigherEpochStops` | 3 | 0 |
| S3 | ignore an epoch seen only in an append | `S3AnAppendThatDoesNotMatchStillFences` | 1 | 1 |
| S3 | ignore the log's epoch at the start | `S3TheEpochOfItsLogFencesARestartedNode` | 1 | 0 |
| S3 | append where only the previous position matches | `S3AnAcknowledgementFromAnEarlierTermCountsForNothing` | 2 | 3 |
| S3 | cut the tail without a conflict | `Random` | 0 | 4 |
| S3 | acknowledge before the fsync | `S3ADivergentTailIsCut` | 124 | 20+ |
| S3 | count acknowledgements from before the takeover | none; see below | 0 | 0 |
| S3 | count an acknowledged position without its hash | none; see below | 0 | 0 |
| S3 | keep what was synced for the previous primary | none; see below | 0 | 0 |
| S3 | a primary carries on after seeing a higher epoch | `S3APrimaryThatSeesAHigherEpochStops` | 2 | 0 |
| S3 | count acknowledgements from before the takeover, by position | `S3AnAcknowledgementFromAnEarlierTermCountsForNothing` | 1 | 0 |
| S3 | keep what was synced for the previous primary, and count it by position | `S3WhatWasSyncedForOnePrimaryCountsForNoOther` | 2 | 1 |
| S4 | stop waiting for a member once its removal is sent | `S4ThePrimaryWaitsForAMemberUntilItIsRemoved` | 26 | 20+ |
| S4 | never remove a slow member | `ASlowSecondaryIsReplaced` | 1 | 0 |
| S4 | do not commit again after a removal | `S4ThePrimaryWaitsForAMemberUntilItIsRemoved` | 6 | 0 |
| S4 | shrink to one member | `ACommitNoticeDoesNotApplyToADeadBranch` | 40 | 20+ |
| S5 | commit without a counted joiner | `S5ACountedJoinerCatchesUpUnderLoad` | 1 | 0 |
| S5 | propose a joiner that lacks committed entries | `S5AJoinerIsProposedOnlyOnceItsLogIsDurable` | 2 | 1 |
| S5 | propose a joiner that lacks the start entry | none; see below | 0 | 0 |
| S5 | propose a joiner at its first answer | `S5AJoinerIsProposedOnlyOnceItsLogIsDurable` | 6 | 12 |
| S5 | a joiner takes what it holds for durable | `S5AJoinerIsProposedOnlyOnceItsLogIsDurable` | 5 | 9 |
| S5 | no recruiting before the start entry commits | `S5AJoinerNeedsTheStartEntry` | 23 | 20+ |
| S5 | count and propose a joiner that lacks the start entry | `S5AJoinerNeedsTheStartEntry` | 1 | 0 |
| S6 | commit without a proposed joiner | `S6AProposedJoinerIsAwaitedWhileItsSwapIsInDoubt` | 2 | 8 |
| S6 | drop a proposed joiner that fails | `S6AProposedJoinerIsAwaitedWhileItsSwapIsInDoubt` | 2 | 1 |
| S6 | never force a later config | `ACommitNoticeDoesNotApplyToADeadBranch` | 25 | 20+ |
| S7 | act on a win after seeing a higher epoch | `S7AWinThatHasBeenOvertakenIsIgnored` | 2 | 1 |
| S7 | acknowledge a fenced primary after an fsync | `S7AnFsyncThatEndsAfterTheFenceIsNotAcknowledged` | 3 | 15 |
| S7 | a config does not fence | `S7ACutOffPrimaryIsFenced` | 9 | 20+ |
| S7 | a new primary drops its uncommitted tail | `S7APlannedHandoverFailsNoRequest` | 15 | 12 |
| S7 | no start entry | `S7ANewPrimaryAnswersNotEvenARepeat` | 23 | 18 |
| S7 | prove before the start entry commits | `ACutOffPrimaryStopsWritesForUnderTwoSecondsInSixRegions` | 2 | 6 |
| S7 | answer before the start entry commits | `S7ANewPrimaryAnswersNotEvenARepeat` | 1 | 0 |
| S8 | accept appends meant for an earlier boot | `S8ARestartedSecondaryAcknowledgesNothing` | 1 | 0 |
| S8 | count acknowledgements from another boot | `S8ARestartedSecondaryAcknowledgesNothing` | 1 | 1 |
| S8 | a restarted node is still a member | `S8ARestartedPrimaryNeverResumes` | 26 | 20+ |
| S8 | keep the boot after damage | `S8ADamagedNodeGoesOnUnderANewRecordedBoot` | 1 | 0 |
| S9 | ignore a higher log | `S9AnotherMembersVerifiedDiskWillDo` | 5 | 0 |
| S9 | rank logs by position alone | `S9ALaterEpochOutranksALongerLog` | 1 | 0 |
| S9 | ignore reported commits | `S9ALogThatLacksAReportedCommitWaits` | 1 | 0 |
| S9 | no verified disk needed | `S9AReportAboutAnEarlierConfigVouchesForNobody` | 7 | 2 |
| S9 | another member's verified disk does not count | `S9AnotherMembersVerifiedDiskWillDo` | 1 | 0 |
| S9 | count an unrestarted member's answer | `S9AnUnrestartedMemberGoesFirst` | 2 | 0 |
| S9 | no majority of followers needed | `S9WaitsForAMajorityOfTheFollowers` | 1 | 0 |
| S9 | no grace period | `S9GivesTheOtherMembersAGracePeriod` | 1 | 0 |
| S9 | no fsync before proposing | `S9AReportAboutAnEarlierConfigVouchesForNobody` | 3 | 0 |
| S9 | take reports about another epoch | `S9AReportAboutAnEarlierConfigVouchesForNobody` | 1 | 0 |
| S9 | keep the boots after damage | `S9DamageFoundAtTheStartErasesTheBoots` | 1 | 2 |
| F1 | a round needs no silent member | `F1ARoundDatesFromItsStart` | 4 | 0 |
| F1 | a round needs no joiner | `F1ARoundNeedsAProposedJoiner` | 1 | 0 |
| F1 | a round dates from its answers | `F1ARoundDatesFromItsStart` | 3 | 0 |
| F1 | a proof names the applied position | `AFollowerLeavesAParentThatNeverConfirmsItsAttachment` | 7 | 15 |
| F2 | a proof dates from its arrival | `F2AProofThatSatInABufferArrivesOld` | 49 | 20+ |
| F2 | no allowance for drift | `ClockNeverMakesATimeYounger` | 1 | 1 |
| F2 | keep a peer's clock across its boots | `ANewBootIsAStranger` | 1 | 0 |
| F3 | count a proof before its entries | `F3AProofWaitsForItsEntries` | 9 | 17 |
| W1 | answer a failed condition without a round | `W1AFailedConditionWaitsForARound` | 1 | 0 |
| W1 | do not log a repeat's failure | `Random` | 0 | 20+ |
| W2 | forget inherited requests | `ALostRegionStopsWritesForUnderFourSeconds` | 3 | 20+ |
| T2 | feed uncommitted entries | `T2AChildResumesAtItsExactPosition` | 37 | 20+ |
| T7 | keep a log that misses the state's point | `T7ADiscardedTailIsNotTakenForCommitted` | 1 | 0 |

Four breaks fail nothing, because a second guard does the same job. Breaking the guards together is caught, in the rows
that say "by position" and "count and propose".

- An acknowledgement from before a takeover names a point below the start entry, or one that the log no longer holds.
  So its epoch and its hash each suffice, and so does the hash when a secondary keeps what it synced for another primary.
- A joiner is counted only once it has the log's end as of its invitation, which includes the start entry.

## A damaged entry that was passed on

Seed 1133676268, one of 3,494 new ones at `250f623`, raised an alarm on a healthy follower. A member had found a garbled entry,
reset its log and been killed, apparently after its state was flushed and before the reset was. A start checks only the entries
above the state, so the entry survived and was later fed to a child, which took the broken chain for its own fault. Syncing the
reset would only narrow that window. A copy now checks the chain of whatever it reads back from its log, and stops itself.

## The check of takeovers that add members

Within one region, the check of S7 once failed every takeover that added a member. It later excused large cohorts and busy nodes, as the rule does. That clause guards no promise, since it only says where one swap is quicker than two.
But both excuses were wider than the rule. A node counted as busy for the rest of its run, and a cohort as large if the whole cluster had enough shards. Now the cause must be at most 2.5 s old, which is as long as a proposal waits for its witnesses, and only the shards of one plan count.

The clause that does guard P1 was too weak as well. It asked that a joiner hold what has committed. But the old primary can still commit whatever the proposer has acknowledged, so the joiner must hold that.
It is now checked at the swap, and at each acknowledgement until the store has a later config.

| Break | Caught before, by the stories of S7 and the 60 fixed seeds of `TestRandom` | Caught now |
|---|---|---|
| A node that was ever busy enlists within a region | No | 2 seeds |
| The proposer acknowledges what its joiners lack | 2 stories | 4 stories and 1 seed |
| A joiner is proposed once it has the committed entries | No, not even by the new story | `TestS7ARecruitSyncsAllThatItsProposerHasAcknowledged`, which is new |

The product passed the stricter check as it was.

## Hours of new seeds

| Protocol | Run | Seeds | Failures |
|---|---|---|---|
| `f475a4a4` | `TestRandom`, an hour on three cores | 60,583 from 2400953353 | None |
| `f475a4a4` | Every story | 26 to 100 | [Seed 35](bugs/repeated-attach-excuses-parent.md) of one, and [seed 97](bugs/stalled-pings-depose-a-working-primary.md) of another |
| `1250e920` | `TestRandom`, an hour on three cores | 68,013 from 2459222750 | [2459234176](bugs/stuck-primary-evicts-its-heir.md), [2459274558](bugs/busy-primarys-stuck-lanes.md) and [2459289252](bugs/stopped-clock-ages-a-vote.md). All three fail at `f475a4a4` too. |
| `1250e920` | `TestForgetting` | 1,048 from 1328328556 | None |
| | `TestRollingBack` | 1,977 from 2730225481 | None |
| | `TestRenewing` | 961 from 3536657244 | None |
| | `TestReshaping` | 736 from 2697970672 | None |
| | `TestRemaking` | 537 from 1102885970 | None |
| | `TestRandomWithCollections` | 793 from 1956925928 | None |
| | `TestRandomWithRestingShards` | 707 from 745691674 | None |
| | `TestLargeCohorts` | 323 from 1175298763 | None |
| | `TestGivingUp` | 235 from 2475620095 | None |
| `a6476ac3` | Every story | 1 to 100 | None |
| `f2ace36a` | `TestRandom`, three minutes | 7,473 from 2487937746 | None |
| | Every story | 1 to 100 | None, but for those of open bugs |
| `a6476ac3` | `TestRandom`, 15 minutes on one core | 6,518 from 2634974309 | None |

So a clean hour proves little about faults that take 40,000 seeds to meet: the first hour missed three bugs that were there.
The changes for [two starved members](bugs/two-starved-members.md) and for a busy primary's stuck lanes came after these runs. They have had only CI's 25 seeds of each story, and the fixed seeds of the random tests.
