# The gateway

A stock Redis client knows one address, keeps no session and gives its writes no ids. On a node it loses its connection when that node dies, and then repeats its `INCR`.
Cluster mode needed a special case for each client library. `cascade gateway` puts the Go client's router beside the application instead, and speaks plain Redis to it.
[The manual](../docs/gateway.md) has the promises and the first figures.

It is a node's RESP server over a router that has no node. Commands, transactions, fences, limits and errors are the same code. What differs is how a connection schedules its commands.

## A flow, not windows

A node takes whatever has arrived as one window, runs it, and only then reads on. A program that shares one connection then waits for a far commit with every read.

| Option | Verdict |
|---|---|
| A node's windows, in order only within each shard | Tried. From the farthest region, a shared ioredis connection's reads took over three times as long as in a flow. |
| A flow: a queue for each shard, and replies put back in order | Chosen. |
| Several requests in flight for one shard | Not built. After a failover they could commit out of order. It needs a series that is resent whole, with its ids. |

Writes that come a moment after a shard's request has left would take a second commit. So where commits are slow, a write waits up to 5 ms for its client to fall silent.
In the farthest region that costs a lone write 5 ms, and takes a burst of 200 from 580 ms to 307.

RESP still wants replies in order, so a read's reply waits for an earlier write's. No server can avoid that.

## One session

All connections share one session, since a pool hands any of them to any task. A gateway keeps nothing on disk, so a new connection cannot know what its client saw before.
Its reads therefore ask for an age no greater than the connection's own. That costs a round trip to the primary once, and covers a restart and a move alike.
With that cap removed, `cascade verify` fails its check of sessions.

## Writes that were given up

A write in flight cannot be called back, so later writes wait for it. [That rule](gateway-hang-ups.md) took three attempts.
A pause that stops the gateway's own clocks shows only against another host's, so it asks the cluster for the time twice a second. With that removed, `gateway-faults` fails.
Unix sockets are refused, since those checks ask the kernel about a TCP connection.

## Go clients

| Option | Verdict |
|---|---|
| The gateway keeps their sessions and ids | No. A move to another gateway would lose both. |
| The gateway poses as a cluster with a layout of its own | No. Every change of the real layout would need a translation. |
| A second port, or the nodes' mesh | No. The first bytes tell the two protocols apart, and a gateway should not be a peer. |
| The gateway relays requests, and the client judges the answers | Chosen. It holds nothing that a client would miss, so the client's ordinary retry moves it. |

## Credentials

A gateway beyond loopback first held the nodes' folder, so the most exposed process could join the cluster and write to the control store.

| Option | Verdict |
|---|---|
| A role with a server name of its own, which nodes map to read-write | No. The control store takes any caller's certificate that the authority vouches for, released nodes would refuse it, and a Go client does not know what it dials. |
| An issuer that may vouch only for the accepting end, and an ordinary read-write token | Chosen. Every released server already refuses such a certificate from a caller, and the token can be revoked alone. A dial that names a node refuses it. |

The price is that a whole shard's feed cannot be read through a gateway, and that a gateway waits in a recovering node's line like any client.

## Not yet good enough

- Only [quick `GET`s and `MGET`s](gateway-reads.md) are cheap. Any other request takes a goroutine and a context.
- No crowd of Go clients has yet been timed through a pool while the whole cluster restarts.
- Beyond loopback it holds the `node` folder. It should have a certificate of its own, which can relay but not join.
- Go clients have a fixed list of gateways, and meet a full TLS handshake at each.
