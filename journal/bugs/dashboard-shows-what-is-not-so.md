# Four parts of the dashboard showed what was not so

Status: fixed.

A look at the dashboard in a browser found them.

| It showed | Cause | Fix | Test |
|---|---|---|---|
| In an outage, the graphs of lag and latency fell to zero. | No measurement was drawn as zero. | A graph has a gap there. | `TestBrowserLeavesAGapWhereNothingWasMeasured` |
| A shard that does not exist had the last shard's tree. | An error changed only the note. | Another shard's tree is cleared. | `TestBrowserShowsNoTreeForAShardThatDoesNotExist` |
| A link changed its shard while it had the focus. | Rows are updated in place. | The list stays, dimmed, as for selected text. | `TestBrowserKeepsTheShardOfALinkThatHasTheFocus` |
| The word "uneven" flickered. | Each look judged sampled rates anew. | It changes after five looks in a row. | `TestAVerdictChangesOnlyOnceItLasts` |
