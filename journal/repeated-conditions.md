# Repeating what was closed on a guess

Several bugs had been closed for a cause that was only inferred, and some tests had been loosened after one failure. This page says which conditions were repeated, and which tests were made strict again.
The runs had two to five processors of a machine whose load was two to four times its 32.

| What had failed | Repeated | Result |
|---|---|---|
| [A slow secondary stayed](bugs/slow-secondary-stays.md), three times on a busy disk. | `slow-secondary`, nine new seeds | All passed. |
| [A follower stayed full](bugs/follower-spends-last-room.md), in one run of nine. | `all-disks-full`, nine new seeds | All passed, which chance alone would give one time in three. |
| [An export found its file locked](bugs/lock-outlives-its-run.md), once. | `TestMovingADataSet`, 12 times beside tests that start processes | All passed. |
| A secure cluster [never became ready](final-check-of-releases.md), once. | 18 secure clusters, for six new seeds each of `faulty-move`, `homes` and `stalled-interior` | All started and passed. They were of today's build, and not of `3b92399`. |
| Three tests of the control store [ran out of time](steady-tests.md) under the race detector. | 12 times each, with that detector | All passed. |
| A far cluster client's [writes stayed unknown](bugs/far-recorder-never-settles.md) after power losses. | Twelve go-redis cluster clients with a timeout of 1.5 s and added round trips of 0, 170 and 215 ms, through two power losses of twelve nodes, without TLS | All 2,636 writes settled and were read back. The longest took 4.4 s. |
| [Writes were shed](rig-runs.md) after a third power loss, and when a deaf region returned. | One run of those faults, with 24 nodes and 300 clients, on two processors of which bursts took 29% | None was shed, and no request failed in the 10 s after the region returned. But each [recovery](bugs/k20-crowd-after-power-loss.md) was slower than the last: with power losses 27 s apart, the takeovers came after 7, 11 and 14 s, and the primary's replay took 1.3, 3.9 and 7.0 s. |
| A control member [kept another history](bugs/control-histories-differ-behind-eight-restarts.md), and an outside etcd [stayed full](bugs/full-etcd-waits-after-one-failure.md), once each. | Their tests, six times each, three at a time on three processors | All passed, which says little of failures so rare. |

| Loosened test | Now |
|---|---|
| `TestReadsGoFarThenToMembersAndComeBack` counted from the read's start after a notice. | A notice has a time of its own, so the test again counts from when the far node was asked. |
| `TestAClientPastAFullLineIsStillServed` had a paced line. | It is unpaced again. The pace had hidden [a real fault](bugs/line-overfills-the-lobby.md). |
| `TestACrowdStaysWithItsForwardersWhileTheMembersAreStopped` skipped on a slow machine. | It repeats a run that cannot be judged, and fails after twenty. |
| `TestScan` waited until an expired key was hidden. | It waits for the clocks' tolerance, and then asks once. |
| Two stories of recruits got an even disk. | They stay. Two of the random disk's fsyncs alone could pass their limit. |
| `TestMatchesModel` checks trims only of a large collection. | It stays. No read uses the elements that a small one's predecessor has left. |

## Smaller things that were never traced

Each ran on four processors of one busy machine, with the six regions of `deploy/regions.json` unless it says otherwise. The loads are far below the first ones, so a clean run does not explain what was seen.

| What was seen | Repeated | Result |
|---|---|---|
| With homes, [some follower served no reads](rig-runs.md). | 24 nodes and 86 shards under Murmur for 15 s, once founded with homes, and once with homes added while it ran | The least busy follower served 0.97 and 0.90 of the mean. |
| One follower's machine had [2,420 connections](crowd-on-the-members.md) after a power loss. | 24 nodes and 2,000 clients without TLS, with every process killed and started 4 s later | The most on any process was 414 before, and 420, 421 and 422 after 10, 20 and 30 s. The rules on that page came after the first sighting, and `TestACrowdKeepsOffAPrimaryThatLeadsAndHasALongQueue` covers them. |
| A head [took three snapshots](bugs/region-head-snapshots-for-ever.md). | Not on real processes, since the journal lacks the load of that script | Its story allows two, and passed 100 seeds. The third is still untraced. |
| Followers [refused 943,073 reads](failure-timing.md) in 30 losses of a region. | `lose-region` 14 times, with 18 nodes and 2,000 reads a second | They refused 87, and no read failed. That is 3 ms of the load for each loss, where the first figure is 100 ms of a slice's. But writes failed, as below. |
| Two secondaries were [evicted as silent](real-machines.md) while they sent a backlog. | Not on real processes | The [slow start of a backlog](catch-up.md#a-narrow-long-link) fixed it. `TestASecondaryThatSendsABacklogOverASlowUplinkStays` passed 100 seeds. |
| A secondary was [replaced under writes of 4,000 bytes](overload.md). | Six nodes in one region, 256 writers for 12 s, 10,680 writes a second | No member was evicted. |
| Members were [evicted as slow](real-machines.md) after an import, after joining, and during a cut. | No, since those machines were not instrumented | [Two later rules](suspicion.md#members-that-were-taken-for-slow) address an inferred cause. |

**Writes were shed after some losses of a region.** In ten of those losses, which shared their processors with other clusters, two failed 1,663 and 127 writes. The write gaps were 1.5 and 2.1 s, and write p99 after one repair was 12 s. Their codes were not kept.
With the same seed, 126132898291610, one loss of ten then failed 150 writes after the repair, all with `OVERLOADED the shard answers more slowly than it is asked`. All three were losses of eu-west.
The [fix of the grace in a turn](bugs/busy-deaf-primary-outlasts-ten-seconds.md) was suspected, wrongly. On crowded processors a tester saw it in 6 of 22 losses with that fix, 5 of 23 without, and 2 of 6 on `c8817e44`, and also for us-east.
Two traces show [the client's limit](failure-timing.md#the-writes-that-the-client-shed-after-a-regions-loss). The failover leaves 1,300 to 1,900 writes open, full processors make writes take 0.5 to 1.1 s, and the limit falls to its floor of 64. The backlog counts against it, since only forwarders mark writes as late.
The manual allows such shedding. All 70 runs had right answers, and the longest write gap was 6.8 s. The p99 of 12 s did not recur, the shedding while nodes restart was not traced, and no fix was tried.

## Two allowances in the checks

- **Writers on a running cluster [wait out their round trips](bugs/recorder-outruns-its-round-trip.md).** That changes their timeouts, and not the limit of 10 s, which `cascade verify check` also applies to faults from outside.
  Twelve nodes in six regions were recorded while their primary was stopped for 12 s. `write-gaps` passed, and the longest gap was 1.2 s.
  The checker still cannot be told of a time in which nothing is promised, such as a loss of all power. A run with one needs `--max-gap 0`, so the 10 s remain unjudged in the last runs on separate machines.
- **The test of upgrades spares old nodes some requests.** That is so only for release `3b92399`. It names the age of a `CS.` read, because a bare one was not linearizable there. The upgrade from `c8817e44` is spared nothing.

## Stories under seeds 26 to 100

CI plays each story under 25 seeds. A run of the other 75 was stopped before it had played every story. Three had failed by then.

| Story | Seeds | Cause |
|---|---|---|
| `TestABacklogThatWritesWaitForIsSentOnce` | 38, 98 | [A real fault](bugs/awaited-copy-is-sent-again-and-again.md), which is fixed. It now passes 200. |
| `TestS12ReadsGoOnWhileWritesWaitForAThirdDisk` | 36, 62, 80, 95 | The primary is paused with a write under way, whose key [nobody may serve](bugs/only-the-primary-serves-a-standstill.md). The story asked for that key too. It now requires both hosts to serve all keys but exactly those of such writes. |
| `TestTwoStarvedMembersLeaveTheShardsToTheCalmOne` | 46, 51, 55, 77, 89, 91 | Under seed 46, the gap of 224 ms began before the story's mark, while a starved member still counted, and ended 0.5 ms after it. The story now gives that gap the same 200 ms to end, and then sets its mark. |

A later run played every story under all 100 seeds, on `33c0c747`. Two failed. `TestS12WritesWaitForAThirdDisk` [was replaced](bugs/swap-wastes-an-fsync.md), and the story of a lossy region showed [an open bug](bugs/lossy-far-region-deposes-the-primary.md).
