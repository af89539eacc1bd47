# Timing commands from their arrival

## The problem

A client's reads took 20 s while `status` said "Healthy", and the node's histogram put every read under 0.6 s. That histogram starts at the arrival that the read rule uses. A connection takes that anew after every wait, to keep its answers fresh.
So it left out the wait in the socket, behind earlier commands, and for the client to read.

## What is timed

| Option | Verdict |
|---|---|
| A reading of the clock for each command, as in Redis | It adds to every read, and still misses the socket. |
| The kernel's timestamp with each read of the socket | Exact, but it needs `recvmsg` under TLS and the poller. Not built. |
| Each batch, with the readings that the connection takes anyway | Chosen. It costs 58 to 72 ns a batch and no allocation (`BenchmarkTimingOfABatch`, three runs on a busy machine). |

Two rare questions to the kernel date the input. A command can have lain for a second only if its connection has stood still for as long, or has a backlog.
In the first case the kernel says when the last bytes came. In the second it says, at most every 10 ms, how much is waiting, and all of that has come by then.
Both give a least wait. A client that keeps sending to a paused node hides the pause, and a wait of under a second in the poller's queue goes unseen.

The price of batches is that the slow log cannot say which command of a pipeline was slow. It keeps 160 bytes of each batch, and parses them only when somebody asks.

## Killing a client

Closing the socket, as Redis does, would let the client go on elsewhere while one of its writes is still on its way here. That write could land over a later one. So `CLIENT KILL` uses the orderly stop, for one connection.
The first version missed that a gateway's requests work on copies of the connection's state, so a killed client went on writing there. Its test passed on idle cores, where the pipeline ended before the socket was closed.

## The dashboard

| Fault | Cause | Fix |
|---|---|---|
| A key that was read 28,000 times a second showed 300 | A transaction fetches each key once, and reads on the primary counted as writes. | The node counts the repeats, and the primary counts its reads. A gateway's repeats reach no node, and stay uncounted. |
| Hot keys had failed writes | Ops were counted on arrival, checks too. | They are sampled then, and counted by their outcome. |
| A frozen control store stayed healthy for 13 s | Its sockets stay open, and gRPC pings at most every 10 s. | Members of sync sets call each control member while somebody watches. It showed after 3.1 s. |
| A dead region read "0 / 0" | Only answers were added up. | The layout gives a silent node's copies. |

Those calls are not made all the time. A socket with unacknowledged bytes is dropped after 3 s, so every short cut would cost the connections that a failover needs. The price is that a lone `cascade status` still takes 13 s to see a frozen store.
