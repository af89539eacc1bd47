# A crowd that nearly fills the processors can keep a cluster down with no fault

Status: open.

**Found by** the project's crowd test, when the machine's host became slower.

**How it shows.** With 24 nodes on two processors, almost no write of 300 clients was answered within a second, even before the primary was stopped. That was so in five runs of five, and in three of three at 7647529. On a faster host both passed, and on four processors every run did.

**Cause.** It is not established. The crowd connects while it already sends its full load, and the cluster never works off that backlog. It is probably [the members' overload](k37-overloaded-members.md).

**What is left.** Bound the client work that a node takes on. The test was an ordinary one on two processors, where its result depended on the host. It now must pass on four.

**Test.** `TestCrowdIsServedOnScantProcessorsAfterThePrimaryStops` is expected to fail, and does so only on a slow machine.
