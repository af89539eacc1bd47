# A control member after a cut: time out the sockets, not etcd

Cut one control member of three off for 30 s. Three seconds after the cut heals, kill another member and a primary.
Writes then stopped for 22 to 23 s, against a promise of 10.

Each member dials the others, and only reads Raft's messages from those streams. etcd means to time a stream out after 5 s,
and sends heartbeats for that. But `NewTimeoutTransport` puts the timeout in `http.Transport.Dial`, and `net/http` ignores
that field when `DialContext` is set, as it always is. So the reader keeps its stream, and the sender's kernel
retransmits after pauses that double. Nothing moves until the next one.

| Option | Verdict |
|---|---|
| A newer etcd | `timeout_transport.go` is the same in 3.7.5 and 3.8.0-alpha.0. |
| A mended copy of etcd's `client/pkg` | One line, and it was reported to give 1.3 s at most. But a `replace` directive breaks `go install`, and every etcd upgrade would need the copy made again. |
| Reach the transport by reflection | etcd starts its streams before it returns the server, so they would have to be stopped and started while Raft replays changes of the members. Not built. |
| `TCP_USER_TIMEOUT` on the listener | It frees the sender only. The reader sends nothing, so it learns nothing before its keepalive, after 30 s. Not built. |
| Restart the embedded etcd when a peer is silent | Every node must then vouch for the store (S10), and a member cannot tell a dead peer from a stalled stream. Not built. |
| Shut down the process's silent sockets to the other members | Chosen. It uses only etcd's public list of members and its own timeout, and stays harmless once etcd is mended. |

Twice a second a member lists its descriptors, and asks `TCP_INFO` about those that lead to a peer port. The kernel's
times go on while the process is frozen, so a pause ends no healthy stream. This needs Linux. Elsewhere, and in an etcd
that you run yourself, the fault remains.

## Measured

Four nodes and three members ran on loopback, on a shared 32-vCPU VM under other load. nftables dropped all of one member's
packets both ways. Each figure is one run, and the time from the kills to the next acknowledged write.

| Member cut off | Before | After |
|---|---|---|
| c0 | 23.2 s | 1.2 s |
| c1 | 23.1 s | 1.7 s |
| c2 | 22.2 s | 1.5 s |

`cascade verify --scenario control-cut` cannot change a firewall, so it puts a relay before one member's peer port. A
connection that has met the cut stays open and silent. That mutes the member, which still hears the others. Without the
timeout the scenario fails `write-gaps`.
