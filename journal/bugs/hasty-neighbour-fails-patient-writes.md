# In a failover, one client's hang-up made other clients' writes `UNKNOWN`

Status: fixed.

**Found by** the tester of [the fix for repeats](dropped-owner-keeps-retrying.md), which caused it.

**How it showed.** Half of 400 clients closed 300 ms into a failover. Up to 191 of the other 200 got `UNKNOWN`.

**Cause.** Their writes shared an entry, which was given up whole once any of its clients had left.

**Fix.** The node settles such an entry's id. If the entry was logged, the others get its outcome. If not, it never will be, and they write by themselves.

**Cost.** Two more round trips for those clients.

**Test.** `TestAClientThatLeavesFailsNoOtherWriteOfItsEntry`.
