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

## Stories under seeds 26 to 100

CI plays each story under 25 seeds. A run of the other 75 was stopped before it had played every story. Three had failed by then.

| Story | Seeds | Cause |
|---|---|---|
| `TestABacklogThatWritesWaitForIsSentOnce` | 38, 98 | [A real fault](bugs/awaited-copy-is-sent-again-and-again.md), which is fixed. It now passes 200. |
| `TestS12ReadsGoOnWhileWritesWaitForAThirdDisk` | 36, 62, 80, 95 | The primary is paused with a write under way, whose key [nobody may serve](bugs/only-the-primary-serves-a-standstill.md). The story asked for that key too. It now requires both hosts to serve all keys but exactly those of such writes. |
| `TestTwoStarvedMembersLeaveTheShardsToTheCalmOne` | 46, 51, 55, 77, 89, 91 | Under seed 46, the gap of 224 ms began before the story's mark, while a starved member still counted, and ended 0.5 ms after it. The story now gives that gap the same 200 ms to end, and then sets its mark. |
