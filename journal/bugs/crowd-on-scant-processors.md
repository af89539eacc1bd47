# A crowd that nearly fills the processors can keep a cluster down

Status: open.

**Found by** the project's crowd test, which had passed before on the same virtual machine.

**How it shows.** With 24 nodes on two processors, almost no write of 300 clients was answered within a second in the 4 s before the primary was stopped. Five seconds after that stop, no write and no read was. That was so in five runs of five, and in three of three at 7647529. The runs overlapped on separate processors of one machine. No answer was wrong, and every write was read back once the load had ended. On four processors, three runs of three passed.

**Cause.** It is not established. The crowd connects while it already sends its full load, so it is probably [the members' overload](k37-overloaded-members.md).

**What is left.** No fix has been tried. The client work that a node takes on needs a bound. The test was an ordinary one, and has been demoted with its load and limits unchanged. The test on four processors that must pass is an easier one, and does not replace it.

**Test.** `TestCrowdIsServedOnScantProcessorsAfterThePrimaryStops` is expected to fail, and shows it in some runs. So does the calm time of `TestCrowdIsServedAfterAllMembersStop`.
