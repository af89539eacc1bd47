# Many Redis clients whose replies suddenly grew took a gateway past `--memory`

Status: fixed.

**How it showed.** 2,000 clients of a gateway with `--memory 256MiB` read short values. Then each sent a pipeline of 64 `GET`s for values of 14 KB to 1 MB, and read no reply.
The gateway reached up to 354 MiB resident, and another client waited 5 to 12 s for a short value. No wrong value was seen.

**Cause.** A connection asks for as many rows as would fit if they were like its last. A turn dropped the answers that did not fit, but told their connections nothing, so each one's flow asked for all of them again.
The router copied every such answer for the goroutine that waited, and only that goroutine looked for room. Up to 2,048 copies could wait at once. In all, 2.4 GB were copied for 0.8 GB of replies.

**Fix.** Each row adds a change, and gives the most that was resident, in MiB, in one or two runs on three cores.

| Change | 100 KB | 1 MB | The other client's wait, in s |
|---|---|---|---|
| None | 319 | | 3.5 with 100 KB |
| Room is found before an answer is copied, and a turn tells its connections the sizes that it dropped | 243 | 338 | 0.4; 3.8 |
| A read that got no answer in its turn expects the last dropped size. This was taken out again. | 244 | 364 | 0.7; 5.6 |
| Once much has been dropped, every connection expects that size for 400 ms | 240 | 249, 244 | 1.0; 4.6 and 10 |
| In place of that, every connection asks for one row at a time, as a new one does. This was taken out again. | 244 | 429, 469 | 1.4; 6.9 |
| Only pipelines expect that size, and not the lone read of one key | 240 | 243 | 0.6; 2.9 |

With 1 MB, nothing was kept, but 10 GB of dropped frames outran the collector. One row at a time is no cure for that, since a flow then asks for one row of each shard.

The test still saw 255 and 256 MiB, because the collector's limit left nothing for its own overshoot. A process without shards now leaves a twelfth, and the test sees 234 to 236.

**What is left.** The first answers that are too large still cross the link, and the other client waits behind them. Only a limit in the request would let the node refuse them. That needs a new form of request, which the router could not merge with others, so it was not built.

**Tests.** `TestRepliesThatGrowKeepAGatewayWithinMemory`, `TestAnAnswerWithoutRoomIsNotCopied` and `TestPipelinesExpectLargeRowsOnceMuchHasBeenDropped`.
