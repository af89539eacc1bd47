# `one-region forbid` reported success while writes were still confirmed in one region

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** A primary that was cut from the control store confirmed 800 writes in one region in the 20 s after the command had ended.

**Cause.** The command spoke as soon as the order was stored.

**Fix.** It waits until every node that answers has the order, and names those that do not answer. It also names those of an earlier release, which tell no version, as the tester of the fix pointed out. After 10 s it ends with an error that names the nodes without it. A primary that is cut off cannot know of the order, so it still goes on until it hears.

**Cost.** None.

**Test.** `TestForbidWaitsForTheNodesToHearIt`.

A silent node that was being drained was at first left out of those that it names, although it may still be a primary. `TestForbidNamesASilentNodeThatIsBeingDrained` shows that.
