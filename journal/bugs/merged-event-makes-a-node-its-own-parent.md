# A merged event seems to make a node its own parent

Status: open.

**Found by** the tester of the dashboard.

**How it shows.** The dashboard says "n5, n8 changed parent to n3, n5". Each node's log is right.

**Cause.** `history.incidentOf` merges the events of one kind and time, and lists their nodes and their peers apart.

**A fix to try.** Start a new event where a node would stand on both sides. That passes the test, but the other tests' made-up cluster has a node that is its own parent, and must change first.

**Test.** `TestNoEventMakesANodeItsOwnPeer`, which is expected to fail.
