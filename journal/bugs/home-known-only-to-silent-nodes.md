# A home that only silent nodes know can lose its slots

Status: open.

A node gives a new home's tags as soon as it has saved that home. Suppose that the control store is then lost or rolled back, and that every node which had heard is away.
The cluster goes on without the home. It [comes back](rebuild-forgets-homes.md) with the first of those nodes, unless its name or slots have been given out again meanwhile.
Then keys under its tags stay stored, but `CS.TAG` no longer leads to them.

**What to do.** After a rebuild or a rollback, start every node before you add a home. Or keep the output of `cascade homes --json`, and import it first.

**A fix** would add a home in two steps, and give its tags only once so many nodes have saved it that every rebuild hears one.

**Test.** `TestAHomeThatOnlySilentNodesKnowKeepsItsSlots`.
