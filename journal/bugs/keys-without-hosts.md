# Keys that were made without lists of hosts sign for any host

Status: a limit, of keys that were made with `--any-host` or by an earlier release. The default is fixed.

It is what remains of [a wider bug](gateway-key-signs-for-any-host.md). With such keys, the holder of a node's or a gateway's key can pose as any host to a stock client that trusts `ca.crt`.

**Tried.** Two defaults for the gateways' key were built. Each ran with three nodes, a gateway at `10.0.0.20` that advertised `redis.example.com`, and OpenSSL as the client.

| The default | A client of the address | A client of the name | It passes for a node at `10.0.0.7` | A gateway of `c8817e44` |
|---|---|---|---|---|
| Any host | connects | connects | yes | serves |
| Only loopback | fails | fails | no | does not start |
| Private networks and names | connects | fails | yes | does not start |

**Why no default can do it.** The manual promised that `init` needs no host names, and that a stock client with `ca.crt` then reaches a gateway by its address or its `--advertise` name, with no further step.
Take any host H. In one cluster the operator starts a gateway for H, and the client must accept it. In another, H is a node's, and a thief starts the same command with the same folder.
The client sees the same `ca.crt`, name and certificate in both, so it accepts both.

Only the nodes could tell the two apart, if they signed for gateways. But they do not know a load balancer's name or a future node's, and a gateway may share a node's machine, since a certificate names no port.

Even with lists, a gateway's key signs for `node.cascade.internal`, or no Go client of `c8817e44` could use a gateway. So it passes for a node before those, and before stock clients that set that server name.

**So there is no default.** `init` now needs the lists, or `--any-host`. That breaks scripts that run a bare `init`, with an error that names both ways.
`cascade cert renew` takes the lists later, and replacing the authority then ends the earlier keys.

Tests: `TestInitNeedsItsHostsOrLeaveToDoWithout` shows the fix, and `TestKeysThatWereMadeWithoutHostsSignForNoStranger` the limit.
