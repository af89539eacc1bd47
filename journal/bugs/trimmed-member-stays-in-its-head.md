# The last member that a trim removed stayed in the sorted set's head

Status: fixed.

The tester of storage found it. A minute after `ZREMRANGEBYSCORE` on nodes with `--erase-within 10s`, the last removed member was in every node's state, and each later `ZADD` logged it again.

A large sorted set's head has a floor and a ceiling, so that walks start past deleted elements. A trim took them from the member that it had removed. An added member could become the floor too, and stayed so after a `ZREM`. The head is a live row, which no purge touches.

A bound now names only a member that the set still has. Every removal passes `changePlace`, which notes when it takes a bound's member, and `save` then moves the bound to the nearest one.

| Option | Verdict |
|---|---|
| Keep only the score, rounded up for the ceiling | A queue whose members share a score would walk all its deleted elements at each pop. The score is data too. |
| Take the first remaining member at a trim only | That member stays after a `ZREM`. |
| **Move the bound whenever its member goes** | Chosen. The format is the same, and the last release reads these bounds correctly. |

It costs one more seek for each trim or pop, which was not measured. A bound that an earlier release stored stays until the set's next write. A floor that it took from an added member has today's form, and at first stayed until the next trim.
So each write now looks up the members that the set's bounds name, which is up to two more reads of a set that has been trimmed. Moving the floor in every write worked too, but took a seek for each.

Tests: `TestAHeadNamesNoRemovedMember`, `TestAWriteReplacesBoundsThatAnEarlierReleaseTookFromRemovedMembers` and `TestAWriteReplacesAFloorThatAnEarlierReleaseTookFromAnAddedMember`.
