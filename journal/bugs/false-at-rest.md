# `rebalance` said "At rest" while moves were held back

Status: fixed.

The tester of recovery added nodes while two others were down. The command ended with a group that had no shard, and the moves began when those nodes returned.

It took an unchanged layout for the planner's last word, and holding moves back leaves no trace there.

The survey now applies the planner's own rule. While shares are uneven and silent nodes keep moves from starting, the command waits and names them. It goes by numbers of shards, so it may wait where the weights are even.

`TestMovesThatAreHeldBackAreNoRest` shows it.
