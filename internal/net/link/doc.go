// Package link carries frames over TCP: between a client and a node on one Conn, and between nodes on the lanes of a
// Mesh. Package wire defines the messages in them. Integers are big-endian.
//
// # Handshake
//
// The dialler sends a hello, and the node answers with a welcome. With TLS, both follow its handshake.
//
//	89 43 53 43 | 00 01 | length: 2 bytes | JSON, at most 8 KiB
//
// These are the fields of a hello.
//
//   - kind: client, bundle (one of a forwarder's several connections), peer (a connection of a lane), stream (plain
//     bytes, for snapshots) or backup (a stream for a client with the admin token).
//   - patient: the caller understands notices. It comes within the first 512 bytes.
//   - spare: it has another node, so this one may turn it away. Under TLS, it offers the ALPN name cascade-spare too.
//   - versions: {"oldest": 5, "newest": 5}: the wire versions that the dialler speaks.
//   - cluster, to: the cluster and node that the dialler expects. A client may leave them out.
//   - node, region: who dials, and from where. With --wan, the accepting node delays both directions by region.
//   - level: the newest feature level that the dialler supports. A welcome has it too. Nodes refuse a peer below what
//     the cluster needs.
//   - token: a client's access token. A server shows its certificate instead.
//   - forwarder: the caller sends the writes of many clients, so the node never rests its connection. A secure node
//     believes this, and router, only with a server's certificate.
//   - router: the caller is a node that passes on requests. With a server's rights, it and a forwarder take no place
//     from clients.
//   - bundle: a random name that a bundle's connections share.
//   - lane, mesh, session: for a peer: which lane, which start of the dialler, and which dial of that lane.
//
// A welcome has cluster, node, region and version, which is the highest that both ends speak and holds for that
// connection. A node that was given no --host adds machine, its kernel's boot id. A newer verb or kind of message waits
// for a feature level: the cluster's between nodes, and otherwise the one in the other end's greeting. Either end
// ignores fields of a greeting that it does not know.
//
// A node that refuses sends one line instead, logs the reason and closes. A connection that starts with * is a Redis
// Cluster client's. Another protocol, such as HTTP, is refused in the same way:
//
//	-ERR node n3 belongs to cluster "a1", not "b2"
//	-ERR no wire version in common: node n3 speaks 5, and the caller 3; upgrade the caller
//
// A handshake has 5 s, or 7 s from the last notice. A node accepts --max-clients clients, as many connections of
// bundles, as many from other nodes' routers (at least 4,096), 4,096 peer connections, 256 streams and 32 backups.
//
// # Notices
//
// A client may offer to wait in line: under TLS with the ALPN name cascade-patient, and otherwise with patient. The
// node may then send single bytes before its first TLS record or its welcome.
//
//   - Byte 0: the node is starting or recovering. It repeats this or the next every 3 s, and hangs up after a minute.
//   - Byte 1: the node serves, and other clients are ahead.
//   - Byte 2: without TLS, a wait has ended. The client sends its hello again, so that it knows when the welcome's
//     clock was read.
//
// # Frames
//
// A frame is a 4-byte length and up to 16 MiB. Sending never blocks. A connection whose other end leaves 64 MiB unread
// is closed.
//
// # Lanes
//
// Each direction between two nodes has three lanes, each on its own connections. The sender dials them on first use. A
// lane's frames start with an 8-byte sequence number, and arrive in order and at most once.
//
//   - The Control lane carries pings, small messages. Its connections within a region number 1, and between regions 2,
//     with every frame on both.
//   - The Live lane carries appends, acknowledgements, the feed, proofs. Its connections within a region number 1, and
//     between regions 2, until it sends 16 frames or 64 KiB in half a second. Then 6 stripes of 3: a frame goes on all
//     of one stripe, or on two of it if over 2 KiB.
//   - The Bulk lane carries catch-up. Its connections within a region number 1, and between regions, 4, with every
//     frame on one.
//
// Frames are lost when a lane breaks, cannot be dialled or has 32 MiB waiting. The protocol above repairs that.
//
// A frame of length zero is a mark. The dialler's first one confirms the connection. Any later one, from either end, is
// a goodbye.
//
// A lane meets trouble as follows.
//
//   - The peer closes a connection without a goodbye, or refuses a dial: it is reported down at once.
//   - A connection from the peer is reset, or ends inside a frame: it is reported down if a dial to it is refused too.
//   - Nothing is acknowledged for 2 s (Linux): the lane is dialled again. Nobody is reported down.
//   - A dial fails: the next waits at most 250 ms, or until the peer connects.
//   - A lane is unused for 45 to 90 s: it closes with a goodbye.
//
// A follower that feeds nobody and has one busy parent in its region lets that Live lane gather up to 32 KiB without
// waking it. It takes what has arrived before every batch of reads and at every tick, and wakes for each frame while a
// read waits.
//
// # Long links
//
// A lost packet stalls its connection for a round trip, so between regions the first copy of a frame wins. This doubles
// the Live lane's bytes, or triples them for small frames. If one connection breaks, the whole lane starts again.
// Connections use BBR where Linux allows it. One with little waiting restarts BBR every 4 s, which avoids the pause
// that BBR would take every 10 s. A client in another region does the same.
//
// A failover sends a burst over connections that have only stood by. So on Linux, one from a far peer or forwarder gets
// room for a receive window of 2 MiB at once. journal/a-failovers-burst.md has the measurements.
//
// While frames are under 12 ms apart on average, one of up to 2 KiB goes on a single connection, in turn. Its copies
// ride with the next frames, or leave alone after 16 ms. For a standby's positions, both times are 60 ms.
//
// # Bundles
//
// A region's usual forwarders have a bundle to each member in another region. A follower that only stands in for one
// has a single connection, on which a lost packet delays writes by a round trip. A bundle is 8 connections, which carry
// one client connection's bytes in both directions. Each is confirmed with a mark. The bytes travel in pieces of up to
// 64 KiB, numbered and copied like a lane's frames, on 4 stripes of 2. A piece over 16 KiB goes once. If one connection
// ends, all do.
package link
