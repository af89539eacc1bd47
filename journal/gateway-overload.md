# A gateway past its capacity

## The problem

In the run of 3,000 nodes, gateways with thousands of Go clients [failed nearly everything and stayed down](bugs/gateway-collapses-under-overload.md). The aim was that a gateway at three times its capacity serves 90% of that capacity within a second, and is calm 3 s later.

A thin client sends one request in a frame. Reading that frame and writing its answer is most of what the request costs, and a refusal needs both. So refusing alone cannot reach the aim: three times the load, all of it refused, would still be too much.

## The method

A real gateway served real routers over TLS, from mock nodes that had the layout of 3,000 nodes in 47 groups, changed it every 5 s, and answered after 5 ms. The load was open, and a read counted if it was answered within a second. The machine was very busy, so runs differ by a fifth.
The routers cannot offer over 45,000 reads a second from four cores. So for the higher multiples the gateway shared its core with two busy loops.

## What was tried

Each row adds to those above it. The gateway had one core and 2,000 clients, who offered 45,000 reads a second.

| Step | Served in time after 8 s | Why |
|---|---|---|
| None | 0, and still 0 ten seconds after the load had gone | |
| Each change encoded once, and rounds that refuse after 100 ms | 1,900, and all 2 s after the load had gone | Clients waited in Go's scheduler and not for their turns. A request passes that queue five times, so it was late although a round was short. The router took the delay for the nodes', and hedged. |
| Callers queue apart for the router's lock, and its own delay puts hedges off | 3,400 | The same queue. |
| A turn yields every 2 ms while it keeps its place | 33,000 | Clients now wait for a turn, so the steps of a request that is under way come first. |

With a third of a core and 700 clients, in reads a second that were served in time:

| Offered | 5,000 | 8,000 | 10,000 | 12,000 | 30,000 | 40,000 | Then 1,500 |
|---|---|---|---|---|---|---|---|
| Before | 3,300 | 1,600 | 160 | 160 | 0 | | None for 8 s and more |
| The steps above | | 7,900 | 9,500 | 10,000 | | 9,200 | All after 2 s |
| Also cheaper counting of refusals, with clients that have no window | 4,900 | 7,500 | 9,300 | 9,900 | 9,800 | | All within 4 s |
| And clients that shed by a window | | 7,800 | 9,200 | 8,400 | | 9,700 | All after 2 s |
| And a second of tolerance, and outlines | 5,000 | 7,700 | 9,500 | 8,000 | 9,400 | | All after 2 s |

The last row was offered 32,000 and not 30,000. With the window, the gateway's mean answer took 0.4 s in place of 0.6 to 0.7 s, and the clients took half of the processor time.

## The design

- **Rounds** (`gateway/rounds.go`). A client's turn takes all that it has sent, and answers leave once the clients that waited have had theirs. So a busier gateway spends fewer system calls on a request, which raised its capacity by half or more. An idle one has rounds of one turn, and no delay.
- **Refusing.** Once a round has passed 100 ms, each further turn passes on one request and refuses the rest, if long rounds have already taken a second. The first rule was two long rounds in a row. That shed 2% for some seconds after a step to half of the capacity, while the gateway shook hands with more followers. One request always passes, or a gateway with more clients than fit in a round would refuse everything for good.
- **The client's window** (`route/gatewaywindow.go`). A refused client bounds what it has in flight to that gateway. The gates could not do that, since each has one shard and allows at least 64 calls.
- **The router's own delay** (`route/busy.go`) is the time from waking a connection's writer to packing its frame. It puts a first hedge off by at most 0.77 s.
- **A full gateway** answers a Go client's first message with an alert of TLS. A refusal in plain text was rejected, because earlier clients would have blamed their credentials. They take the alert for "too many clients are connecting at once".
- **An outline** (`layouts/outline.go`) is all that a Go client takes from a gateway until it needs a node: each shard's group, the level, the homes, and one round trip for each group. That is 12 KB at its dial and at most twice a minute. It was 588 KB, a question each second, and about 8 KB for each change. Runs of shards took 61 KB, since the shards are dealt to the groups in turn. The price is that the first `Nodes`, `Locate` or `Local` read waits for the whole layout.

## Redis clients

The same gateway, with a third of a core, served 700 Redis connections under TLS.

| Clients | Offered 4,000 | 12,000 | 36,000 |
|---|---|---|---|
| Each waits for its reply | 3,300 in time | 3,300 in time | 3,700 in time, and all 2 s after the load had gone |
| Each sends without waiting, before | 2,200, late | 1,900, late | 1,600, late |
| Each sends without waiting, now | 2,500, late | 2,400, late | 3,200, late |

So the work that gets done no longer falls. But a gateway [refuses no Redis command](bugs/gateway-refuses-no-redis-client.md) for its own lack of time. A client that never waits fills its socket, and its replies are late until that backlog has been worked off. To refuse in the gateway's router would save little, since most of such a command's cost is its place in the connection's flow, which comes first.

## Not built

| Option | Why not |
|---|---|
| Refuse by each request's own wait | The wait in the socket is not known for a client on the same machine, and one pause would refuse a whole pipeline. |
| A quota of requests for each turn | A busy client's excess would wait in its socket, and never be refused. |
| Writing under TLS without a goroutine for each frame | That was a few percent of the profile, and the goroutines spread a round's writes over the cores. |
