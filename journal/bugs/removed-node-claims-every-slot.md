# A removed node told cluster clients that it owned every slot, at port 0

Status: fixed.

**Found by** the tester of moves.

**How it showed.** Between `cascade remove` and its stop, a node answered `CLUSTER SLOTS` with itself at an empty address. No new redis-py client that asked it first could connect.

**Cause.** The map took the node's own region and address from the layout, which no longer listed it.

**Fix.** It falls back on the node's own description. A removed node then names its region's owners as a drained one does, or itself at its real address if none is left. Its routers already took the region from its flags.

**Cost.** None.

**Test.** `TestARemovedNodeNamesTheOwnersOfItsRegion`.
