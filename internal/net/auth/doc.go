// Package auth decides who may do what. Every party, server or client, is given
// one folder of credentials; docs/security.md describes them.
//
// A nil *Credentials stands for an open cluster on loopback: no TLS, and everyone
// may do everything.
//
// # Hosts
//
// Each node and gateway signs a certificate for its own addresses. --node-hosts and --gateway-hosts limit what the two
// keys can sign for, and every TLS client enforces that. List the names, IP addresses and networks by which clients,
// browsers and Prometheus reach each role. A name includes all names below it. Servers and Go clients reach a node by
// any address.
//
//   - Give both flags. Archivers count as gateways, and --gateway-hosts localhost stands for none.
//   - The gateways' list must include no node, or a gateway's key would pass for it. A list that includes an entry of
//     the nodes' is refused.
//   - A server leaves its other addresses out of its certificate, and logs a warning if its --advertise is one of them.
//   - cascade cert renew keeps the lists, or takes new ones with the same flags. The earlier keys keep their reach
//     until you withdraw them.
//   - Keys that were made with --any-host, or without the lists by an earlier release, can sign for any host
//     (journal/bugs/keys-without-hosts.md). A gateway's can then pose as a node to Redis clients and browsers. Give
//     cascade cert renew the lists, and replace the authority.
//   - The lists do not protect Go clients from before 6e8a7280, or clients that set the server name
//     node.cascade.internal.
//
// # Open sessions
//
// Nodes and Go clients resume TLS 1.3 sessions on the wire port, with any node and after its restart. Clients of
// gateways do so with any gateway. A resumed session still makes a new post-quantum key exchange (X25519MLKEM768), and
// its token and certificate are checked against the current files. A ticket lasts two days at most, and ends with any
// change of ca.crt or that role's identity.pem.
//
// A control member restarts its store by itself when ca.crt changes, which takes a second or two. Reads and writes do
// not wait for that, but a failover would, so copy to one member at a time.
//
// # Confined tokens
//
// Whatever passes its keys or channels gets NOPERM, and in MULTI that discards the transaction. This holds on every
// port, through gateways, and for the keys that a script does not declare.
//
//   - May it use SCAN, DBSIZE? With only a database: yes. With a prefix: its own keys. A MATCH must start with the
//     prefix.
//   - May it use KEYS, FLUSHDB? With only a database: yes, in a numbered database. With a prefix: no.
//   - May it use CS.DELTAG? With only a database: in database 0. With a prefix: no, since another service's key may
//     have the same tag.
//   - May it use a script that declares no key? With only a database: yes. With a prefix: only from a Redis client.
//   - May it use SCRIPT FLUSH, the dashboard, /metrics, cascade status and top? With only a database: no. With a
//     prefix: no.
//
// A gateway's own token cannot be confined. While some token is confined to database 0 or a part of it, that of the
// gateway folder may list the names in database 0, so that it can scan for its clients.
//
// Services still share disks, memory and the names of request ids. Put the service's name in its ids.
//
// # Limits on writes
//
// Each server counts by itself, so a service that talks to three gateways can write three times its limit. Each key of
// an MSET or a batch counts, and a script counts once. A token can save up one second's writes. A command with more
// keys than that runs, and the token's next writes make up for it. Above the limit, a Redis write waits for up to a
// second, and otherwise gets OVERLOADED. A Go write gets ErrOverloaded at once. Reads are not limited.
//
// Without any limit, the greediest token is shed first when a primary is overloaded. Each node and gateway compares its
// tokens once a second. The writes of one with under a quarter of the busiest one's pass the others in the queue for
// that primary. They still meet the primary's own queue, so only a limit keeps their latency low. A gateway passes its
// verdict on from feature level 5.
//
// # Web pages and an open cluster
//
// A page in a local browser can make it send requests to loopback. None of them reaches the data.
//
// Each port has its own guard.
//
//   - Wire: the first byte must be one that starts no HTTP request or TLS record.
//   - RESP: an HTTP request line or a TLS greeting ends the connection before any command runs.
//   - HTTP: the Host header must be localhost or an IP address, which defeats DNS rebinding. Another site may only link
//     to it.
//   - Control store, client: its HTTP gateway is off. Its metrics check Host, and allow no other origin.
//   - Control store, peer: always TLS, with a certificate that no browser trusts.
//
// Other programs and users on the machine can use an open cluster freely. Use --secure if that matters.
package auth
