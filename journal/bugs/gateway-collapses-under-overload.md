# A gateway collapses under overload, and stays down

Status: fixed.

**Found by** the run of 3,000 nodes, in which three of six gateways died. The tester of the fleet reproduced it with mock nodes.

**How it showed.** At twice its capacity, a gateway with thousands of Go clients answered under 2% of their reads within a second, and refused hardly any. If the layout changed every few seconds, it still answered none 45 s after the load had gone.

**The causes.**

- Thousands of callers queued for the router's lock, in front of the few goroutines that send frames and deliver answers. The router took that wait for the nodes' slowness, and hedged. Each greeting also walked every peer under that lock.
- Nothing refused. The gates bound each shard, and 4,096 shards each stayed below their bounds.
- `History.Revise` encoded the changes anew for each client, under one lock. A client whose question timed out asked for more the next time. The encoded layout was also dropped at every collection.
- A client that a full gateway turned away cost it a handshake at each dial. A client that lost a gateway also dialled all the others, for a layout.
- Each `ReviseAfresh` had a goroutine and a call to a node, which no hang-up ended. A review of the code found that one.

**The fix.** A gateway [works in rounds, and refuses what a round cannot take](../gateway-overload.md). Each change is encoded once, a Go client takes only an outline of the layout, a full gateway refuses before the handshake, and the questions for a fresh layout share one call.

**The tests.** `rounds_test.go`, `outline_test.go` and `full_test.go` in `internal/server/gateway`, `busy_test.go` in `internal/net/route`, and `history_test.go` in `internal/net/layouts`.

**What it cost.** On a busy gateway an answer waits for the end of its round, and a read is hedged later. A server keeps an encoded layout for 5 s. A Go client of an earlier release that dials a full gateway under TLS now tries until its timeout, and reports that too many clients are connecting.
