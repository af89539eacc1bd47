# The dashboard showed untrue figures

Status: fixed.

The tester of the dashboard found seven, in a browser.

| What showed | Cause | Now |
|---|---|---|
| Read rates and hot keys came and went under pipelines | One lot was drawn for a merged request | Keys are sampled, with up to 16 looks at one request |
| A lag of "5.0 s" for a copy 40 s behind | The overview dropped the mark of a lower bound | It shows `>` |
| Long keys were cut with no mark, and added up | Only their beginning was sent | They carry a hash, and are marked |
| Two hot keys hid each other | They shared a slot | A key has two slots |
| A key beside another key's shard | A failed look-up was forgotten | It is repeated, and the page says so |
| A past burst shown as the present | The window covered the time with no viewer | The first answer measures anew, which takes a second |

The histogram of read latency now counts keys, as that of writes does. The tests are in `internal/cluster/meter/meter_test.go` and `internal/server/dashboard/figures_test.go`, and `TestBrowserLooksAKeyUpOnceItsNodeIsBack`.
