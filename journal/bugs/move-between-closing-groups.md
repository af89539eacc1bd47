# A move between two closing groups never ended

Status: fixed.

The tester of the operator's tools removed a node from each end of a move. The move stayed at `copying`, and `cascade remove` waited for ever.

It could be called off only with three members at home, and go on only to a group that was not closing.

Now it is called off once no guest is a member, and otherwise goes on to the fitter end. If neither end runs, the two are [united](../repairs.md). A shard may so be copied twice.

`TestAMoveBetweenClosingGroupsEnds` shows it.
