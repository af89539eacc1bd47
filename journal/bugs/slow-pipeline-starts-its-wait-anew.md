# A slow pipeline's wait started anew in its middle

Status: fixed.

**Found by** `TestAPipelineStopsWhenItsClientTimesOut`, which failed in 34 of 150 runs on two busy cores once finished replies left early, and in none of 120 before.

**How it showed.** A client closed its connection in the middle of a long pipeline, and up to four more of its writes started, where one may.

**Cause.** A pipeline sends its replies before each write once it has waited a second, since only a reply draws the reset that shows a hidden hang-up.
That wait started anew after any read that did not fill the buffer. But such a read may only have emptied a socket whose window was closed, while the client's kernel still held most of the pipeline.

**Fix.** The read that ends a backlog does not end the wait if more input follows sooner than that batch took. The test then passed 240 runs of 240.
