# Security: what TLS costs, and who holds which key

## TLS on the non-blocking socket

A plain link writes from the caller's goroutine with raw system calls ([links.md](links.md)). A stock
`tls.Conn` cannot do that, since a write that would block breaks it for good. So each frame went through
a new goroutine and ordinary system calls, and was read one record at a time.

Now `tls.Conn` only seals and opens records in memory, and the plain socket moves them. If the socket
takes part of a sealed chunk, the ciphertext is kept and the write reports nothing taken; the goroutine
that drains the backlog finishes it. The stock version is `internal/net/link/secure.go` in 93e35de.

Measured on a shared 32-vCPU VM whose load average was 20 to 50, three runs each, taking turns.

    cascade bench [--secure] --nodes 15 --shards 86 --writes 4200 --reads 75000 --keys 50000 --duration 10s
    go test ./internal/net/link -run '^$' -bench FrameCost -benchtime 1500x

| | Cores, all 15 nodes | Receiver, µs a 5 KB frame | Sender, µs |
|---|---|---|---|
| No TLS | 2.63, 2.93, 3.03 | 85, 83, 83 | 67, 174, 23 |
| Stock `tls.Conn` | 3.67, 4.86, 4.75 | 175, 194, 168 | 178, 233, 186 |
| Records over the socket (chosen) | 2.81, 3.23, 3.12 | 116, 110, 80 | 89, 158, 76 |

Within a round, TLS added 40 to 66% before and 3 to 10% now. The sender's column subtracts a pacing
loop, and under this load is mostly noise. The RESP and HTTP ports use a stock `tls.Conn`, as they use
stock sockets, and their cost was not measured.

## No list of hosts

- One shared certificate with a fixed name needs no hosts, but clients that check the dialled address
  would have to override the name or turn the check off.
- A certificate for each machine makes `init` a step for each machine.
- Chosen: nodes share an issuer, and each signs a certificate for its own addresses at start. A name
  constraint keeps it from signing for the control store, whose peer port checks for that name.

The price is that a node's key can sign for any other name, so `ca.crt` must not go into a general trust
store. [Lists of hosts](bugs/gateway-key-signs-for-any-host.md) came later, and limit that. With only `ca.crt` and the token, these connected to a loopback address or `localhost`: `redis-cli`,
go-redis, python3-redis 4.3.4 with its name check on, ioredis, node-redis, curl and `openssl -x509_strict`.

## Tokens in a file

Keeping hashes in the control store would spread them by itself. But a revocation would then wait for
that store, and never reach a node that is cut off from it. A file works without it, and suits the
tools that already hand out secrets. The operator must copy it to every node.

A revoked wire connection is closed without a word. `NOAUTH` promises that nothing was written, which is
not known for requests in flight. The client dials again, and is either told or shows a newer token.

## What etcd 3.7.4 does, from its source

- It rereads its certificate for each connection, but its authorities only at start. So a member restarts
  its store in place when `ca.crt` changes.
- Its peer port never checks `Host`. `GET /members` gives away the cluster id, which is all that
  `POST /raft` asks for. So with DNS rebinding a page could send Raft messages to `cascade dev`, even with
  the gateway off. Without credentials that port now has a self-signed certificate.
- Its client port allows every origin and `Host` unless it is given lists.

## A wrong guess

I expected that closing connections under a retired authority would touch only intruders. But links
between healthy nodes are older than their renewal too. The test of replacing the authority lost no
write, yet its logs showed takeovers and evictions on every shard. Lanes now end with a goodbye, and the
test fails if any node takes a peer for dead.
