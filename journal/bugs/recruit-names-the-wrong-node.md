# An event named the wrong node as the one replaced

Status: fixed.

**Found by** the tester of the dashboard.

**How it showed.** After two failovers, the first "recruited a member" named nobody, and the second named the first victim. Once it said "n3 in place of n3". The logs had the same text.

**Cause.** The core tells of a recruit before it tells of the config that shows who has left. The node, and its test, assumed the other order.

**Fix.** The event waits for that config, which comes in the same step, so it costs nothing.

**Test.** `TestARecruitNamesWhomItReplaces`, which now has the core's order.
