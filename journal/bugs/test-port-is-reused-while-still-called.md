# A test got a port that another test's members still called

Status: fixed.

**Found by** CI, where `TestAnIdlePlannerFollowsTheStoreThroughARebuild` failed once. Its lone member refused to found a store, since members of another store called its peer address.

**Cause.** `FreeAddr` gave its claim up in a cleanup, and cleanups run last to first. So a member that a test added late lost its address while the earlier members still ran, and they call a missing member ten times a second. Another test could draw the same port. The product was right to refuse.
A listener put on each address as it was given up showed such calls after `TestALearnerThatDiesKeepsNoOtherMemberOut` and `TestAClientFollowsMembersThatMoveInTurn`. Which test made the call in CI is not known.

**Fix.** `ClaimAddr` gives no address out twice, and keeps its claim until the program ends. It now uses all the ports of a block, so that a program does not run out of blocks.
Having each test take its addresses first would be forgotten by the next test.

**Cost.** A program holds one block for each 63 addresses, so it can take about 18,000.

**Test.** `TestNoTestGetsTheAddressOfAnEarlierOne`.
