# After a pause of the archiver's machine, a restore had writes from after its moment

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** The archiver's virtual machine was stopped for 12 s. A restore to 6 s before a delete had that delete, in 3 pauses of 8.

**Cause.** The archiver lowers a date that lies over a second ahead of the cluster's time. It carries that time on by its own clock, which had stood still.

**Fix.** It asks for the time again before it lowers any date.

**Test.** `TestAPauseOfTheArchiversMachineLowersNoDate`.

**Cost.** One more request for a page that has such a date. The page waits if no two hosts agree on the time.
