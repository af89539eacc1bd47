// Package admit keeps clients from crowding out the protocol on a busy node.
//
// Go's scheduler has no priorities. With a thousand connections that all have
// work, a ping waits behind every one of them, and a healthy primary looks dead.
// So only a few connections work at once, and the rest sleep in line.
//
// # The line
//
// A node lets in at most 250 clients a second for each processor, and fewer when it is short of processor time. Other
// servers do not wait, and no work is done for a caller that has hung up.
//
//   - If the node joins the cluster, or replays its log, it lets in none.
//   - If the node is in its first 30 s, and most of its copies can serve no read, it lets in 4 a second for each
//     processor.
//   - If the node was stopped or stalled for over a second, in the last 2 s, it lets in 4 a second for each processor.
//   - If the node serves, it lets in 250 a second for each processor.
//
// From the moment that its port opens, a node holds Go clients in a line, before any work of TLS, and tells them so.
// They keep their places, so after a power loss a client costs the cluster about two handshakes. The line holds
// --max-clients. Until 5 s after it has recovered, a node turns away a client that also waits for another. A member
// that a forwarder has reached in the last 3 s lets in only ten such clients a second. That also goes for clients in a
// crowd that have a connection to a follower.
//
// The planner and commands such as status, locate and recover do not join the line. Nor can Redis clients or any that
// find it full. Under TLS they get every other turn while there is a line, and are refused after 2 s without one.
// Without TLS they are let in at once, unless many are giving up.
//
// # Redis clients that give up
//
// A client that times out connects again, which costs its server more than the request did. So once over 32 clients a
// second give up or are turned away, a gateway or a node's --resp port serves the connections that it has before it
// takes new ones. If new ones then wait over 50 ms, the kernel ignores most of them, and their connecting times out.
// That includes a gateway's new Go clients. A server with time to spare keeps nobody out, and the port opens fully a
// second after the last such wait.
//
// See journal/clients-that-give-up.md.
package admit
