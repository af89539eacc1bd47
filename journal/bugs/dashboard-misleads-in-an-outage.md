# The dashboard misled in an outage

Status: fixed.

**Found by** the tester of the dashboard.

**How it showed, and why.**

- With every member frozen, reads fell to a plain zero, as if the readers were idle. Only writes had graphs of failures.
- One banner said that clients read from other copies, below one that said that no copy serves.
- "No data" showed the browser's own error.

**Fix.** Refused reads have a graph, and the two texts are reworded. No request pays for this.

**Tests.** `TestBrowserGraphsRefusedReads`. The browser's test of an outage checks the text of "No data".
