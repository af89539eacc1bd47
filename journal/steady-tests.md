# Tests that fail only for a reason

**The problem.** Tests that failed now and then had twice kept finished work out of main. Discarding one to six random numbers at the simulator's start, which changes no behaviour,
failed its suite six times in six. One story failed on 21 of 60 other seeds. So almost any change to the protocol's traffic failed by chance, and real faults hid behind "it is only that story".

## The simulator

| Option | Verdict |
|---|---|
| Loosen the limits, or pick seeds that pass | It hides what the stories are for. Of the eleven stories that missed, eight showed a fault of the product. |
| A random stream for each lane, node, disk and client | Chosen. A seed's faults and writes no longer depend on how many messages were sent, so a run can be compared before and after a change. It makes no story pass: 38 seeds of 100 still failed the worst one. |
| Play every story under 100 seeds, and fix each miss. CI plays [25 of them](ci-lanes.md). | Chosen. A story that misses once in 30 passes three seeds nine times in ten, and then fails somebody else's change. |

The first run under 100 seeds found these.

| Story | Seeds | Cause |
|---|---|---|
| `TestT8ShardsShareWhatAFarStandbySendsAfterAFailover` | 38 | [A better source stayed the standby](bugs/better-standby-feeds-for-good.md) |
| `TestAMemberThatOneShardHasEvictedIsStillSlowForTheOthers` | 8 | [An eviction raised the bar for the same member](bugs/slow-member-raises-its-own-bar.md) |
| `TestASuccessorThatLosesPacketsHoldsUpNoDrain` | 3 | [A drain waited for one link](bugs/drain-waits-for-one-link.md) |
| `TestAShardTakesAnotherRecruitOnlyOnceTheChoiceIsOld`, `TestShardsHoldOutForTheSameRecruit` | 3 | The stories were wrong. They allow a gap of 100 ms, and two fsyncs of their slow disk could take 120 ms. The disk now takes exactly 28 ms, and the limit stands. |
| `TestS12WritesWaitForAThirdDisk` | 2 | [A swap wasted an fsync](bugs/swap-wastes-an-fsync.md) |
| `TestS9ALoneRestartedMemberWaitsForASecondDisk` | 2 | It gave another reason for its wait. The rule for recoveries was rewritten meanwhile, and the cause was not traced. |
| `TestASecondaryThatWasCutOffLeavesAStuckPrimarysShardToTheOther` | 1 | [A takeover outlived its reason](bugs/takeover-of-a-primary-that-has-answered.md) |
| `TestAPrimaryThatLosesPacketsHandsOver` | 1 | [The primary blamed a member](bugs/lossy-primary-blames-a-member.md) |
| `TestOneQuickDiskAmongSlowOnesChangesNothing` | 1 | [A trial counted an earlier fsync](bugs/slow-follower-passes-its-trial.md) |

The new streams also redrew the random tests, and one of those found [a loss of data](bugs/half-erased-copy-counts-as-whole.md).

To afford the seeds, a story had to get cheaper. Describing every copy to find one, a new decoder for each check of a frame and the collector took half of the time: four stories went from 22 to 11 s of processor time.
`GOGC=800` under a limit of 4 GB was a mistake. The largest stories keep a gigabyte each, so on 32 processors the collector ran without a break. A ballast of 256 MB helps the small ones, and costs the large ones nothing.

With those fixes, all 405 tests of the package passed, the stories under 100 seeds each.

**The price.** The longest story takes nine minutes for its seeds, on one processor. A miss that is rarer than one in 100 can still appear with any change. It then comes with its seed, and repeats exactly.

## Real processes

A scenario's seed was its place in a list. Taking it from a hash of the name alone would have redrawn the faults of every scenario, some of which are known to have found bugs. So those keep their seeds in a table, and only new ones use the hash.

The tests had 134 sleeps. Nearly all are the pause of a loop that polls a condition, or let a time pass that the test is about. Two kinds guessed: at when SIGSTOP had reached every thread, and at when a node had read its fault rules.
Many other tests did not wait for either. `Pause` now looks at the threads, and a node leaves a copy of the rules that it has put in force.

The tests without a tag ran six times on four processors of a machine whose load was three to eight times its size, two of those times with the race detector. Apart from three faults of fresh changes, the tests of the control store failed four times, all under the race detector.
One had found [a fault](bugs/control-histories-differ-behind-eight-restarts.md). One swapped with a restart that it had read once, although a starved member records more, and now reads it again.
Two ran out of their 30 s of patience: `TestMembersThatAreKilledAtTheirFoundingStartAgain`, which then passed 40 times without the detector, and `TestMembersThatGoBackBesideACurrentOneAgreeAgainOrSayWhatToDo`.
Starvation is the likely cause, and was not proved. Both later passed six rounds with the detector, on eight processors that also ran two parts of CI. A founding then took 5 to 14 s.
A failed test of three members now prints their logs.

Two later failures came from the tools and not from the product: [a stopped cluster lost its ports](bugs/stopped-cluster-loses-its-ports.md), and [CI took its own log for a race](bugs/ci-takes-a-log-for-a-race.md).

Checks of time now run [beside a probe of the machine](fair-runs.md).

## The tools

`bench`, `verify` and `peers` each had an encoder and a parser of RESP. They now share `lab/respclient`, which reads one value at a time without allocating. Each still gives a reply its own shape, since one needs a tree and two need speed.

The drills and the scenarios now take from `lab/harm` how a fault is inflicted and undone, and when a cluster has healed. Their lists stay apart: a drill must strike the same role in the same way each time, and a scenario draws its victim and makes assertions.
One list would have had to carry both, and was not built.

## A stall that began one entry too early

`TestALeaderWhoseEntriesStallGivesWay` failed once in CI, and then in 3 of 172 runs on a busy machine. In all three, the one follower that it writes through had missed the entry before the stall, which had committed through the other.
Such a member cannot win an election. A real client asks the other member too, and the test did not. It now stalls the leader once every member has that entry, with the same limit, and passed 184 runs of 184.
`TestAStalledLeaderGivesWayToTheFollowerThatDoesNotLag` has that case, with writes through both followers. They resumed after 3.0 to 4.2 s in 40 runs. I expected the lagging one to stand first and spoil the election,
and built a rule that made it wait. That changed nothing, since its own read fails and so it never stands, and the rule was dropped.
