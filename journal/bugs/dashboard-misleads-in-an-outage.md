# The dashboard misled in an outage

Status: fixed.

**Found by** the tester of the dashboard.

**How it showed, and why.**

- With every member frozen, reads fell to a plain zero, as if the readers were idle. Only writes had graphs of failures.
- One banner said that clients read from other copies, below one that said that no copy serves.
- "No data" showed the browser's own error.
- Two nodes' events were merged into "n5, n8 changed parent to n3, n5".

**Fix.** Refused reads have a graph, the two texts are reworded, and events are not merged if a node would stand on both sides. A wave of new parents can therefore take a few lines.

**Tests.** `TestBrowserGraphsRefusedReads` and `TestNoEventMakesANodeItsOwnPeer`. The browser's test of an outage checks the text of "No data".
