# The fourth damage in a process's life ended the node

Status: fixed.

The tester of storage read it in the code. The count that stops a loop of failed repairs was never reset, so it also counted repairs that were months apart.

The count now starts again after a boot that has served for ten minutes.

`TestOnlyRepairsInARowCount` reports damage to a node of a running cluster whenever it is ready, with a shorter and a longer time in place of those minutes.
