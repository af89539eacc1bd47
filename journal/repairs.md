# No repair waits for a writable shard

The planner used to act only on healthy shards: it moved those that took writes, seated nodes that served, and called a move off once
the sync set was full. So several repairs waited for the health that they were to restore. Rule S11 makes any layout safe, and those
conditions could go.

A group is *lame* if it is on under three hosts, or has lost the second region that its shards need. The remedies, cheapest first:

1. An idle node that it needs joins it, even while it is closing.
2. Another group gives it a node that it can spare.
3. It closes, and its shards move. One that takes no writes moves too, if a member answers, since a primary recruits from guests.
4. If no move could end, two groups become one. That only adds holders, so it waits for nothing, but it is not paced.

Silent nodes count as gone when the planner asks who needs a node and who can spare one. They count as present when it closes a
group, so that a restart moves nothing.

## What did not work

- Counting only the nodes that answer when groups are formed. With one node down, a doubling would put all new nodes into the old
  group, where they would copy every shard.
- Calling a move off while a guest is a member. It is safe, but the planner and clients would lose sight of that member.
- Trading nodes between two full groups of three. Each transfer waits for the other, so the regions must be right when a group forms.

The model behind the property tests used to call every shard writable, which hid all of this. It now has deaths, recruiting and the
rule of two regions. `TestAnyDeathsAreMended` requires rest after any history, and full sync sets if the cluster has nodes enough.
`TestThePlannerMendsGroupsWithoutNewNodes` plays the last two remedies on the real protocol, in the simulator.
