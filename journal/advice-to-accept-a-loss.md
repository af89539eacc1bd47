# When an accepted loss is advised

**The problem.** `cascade status` named `--accept-loss` in seven messages, often where nothing had to be lost. That teaches operators to give the one flag that can lose confirmed writes.

- With a follower dead after a loss of power, one line rightly advised `cascade remove`, and the next advised the flag.
- Six nodes had their disks filled and kept full, and the primary was restarted. All six answered. `status` said that too few did, and both it and `cascade recover` offered the flag for all 16 shards. Freeing the space ended the wait in 1.3 s with nothing lost. Filling the disks once, or without the restart, did not show it in four runs.
- `recover` advised it 2 s after the last node had started, for nodes that were about to vouch.

**The rule.** A node sees too little to know that a loss is needed, so no status names the flag. It gives the harmless step, and then `cascade recover`, which asks every node and changes nothing unless it is told to. `recover` too names the harmless step first. It gives nodes 5 s to vouch, and then names the flag for that wait only if some node is silent or has lost its disk.
A swap whose witnesses answer but do not save it has a problem of its own, for which `recover` offers no promotion. In the same run `status` now advises freeing space, `recover` finds nothing to do, and writes resumed 0.6 s after the space was freed.

`recover` recognises a wait by the text before its advice, so it still understands nodes of the last release.

**What stays.** A rebuild still asks for the flag beside [two dead followers](bugs/k29-dead-followers.md), [new copies](bugs/new-copies-count-as-lost-disks.md) and [nodes that joined a stopped shard](bugs/joiners-of-a-stopped-shard.md). For each, a second run leaves the same folders and has lost writes, because an earlier accepted loss promoted those nodes. So the advice is right, and [the guarantees state these limits](../docs/guarantees.md#when-a-loss-must-be-accepted-for-nothing).

| Option | Why it was not taken |
|---|---|
| Let `--no-other-nodes` also say that no loss was accepted meanwhile | Scripts give it today with the weaker meaning, and would then lose writes unasked. |
| A new flag for that statement | It would help only in groups of six or more, since two followers of five can witness a swap by themselves. It spares a new generation, and no data. A false statement would reuse positions, which `--accept-loss` does not. |

**Tests.** `TestNodesThatAnswerButCannotSaveAreNotGivenUp`, `TestAWaitForVouchesAsksForALossOnlyIfANodeIsGone` and `TestTheWaitsOfAnEarlierReleaseAreRecognised`.
