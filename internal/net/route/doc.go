// Package route is the one engine that gets a request to the right node: for the
// Go client, and for a node that forwards. It chooses followers and primaries,
// packs requests into frames, hedges, retries and sheds.
//
// A call costs no goroutine, timer or channel. One mutex guards the calls and the peers, and
// is never held across I/O or a Receiver. Each connection has a writer and a
// reader goroutine, and one timer serves every deadline.
//
// # A read
//
//  1. Router.Submit makes a call of the request and its Plan, and puts it on the agenda of deadlines (call.go,
//     attempt.go, agenda.go). A Session gives it its least position (session.go).
//  2. The shard's gate sheds it if the answers have been queueing (gate.go).
//  3. The router chooses a follower of its zone or region, and hedges to another if that one is slow (reads.go,
//     rank.go, turns.go).
//  4. The connection's writer packs it into a frame with other calls, and adds a reading of the node's clock (peer.go,
//     merge.go, nodeclock.go).
//  5. The connection's reader matches the answer to its call, which ends or is tried again elsewhere (outcome.go,
//     budget.go).
//
// # A write
//
// A write gets a request id (ids.go), and goes to the region's forwarder or straight to the primary (writes.go,
// forwarders.go, direct.go). A forwarder's own router carries it on (forward.go), as far as the primary's credits allow
// (credits.go). If it is slow or refused, the router searches for another way (search.go, probe.go), and repeats it
// under the same id. In an outage one call tries for all that wait (outage.go, doze.go, backlog.go).
//
// A client sends its writes to a forwarder, which is a follower in its own region. All clients work out the same
// forwarders from the layout, one for every twelve of a group's nodes in the region. So a primary has a few
// connections, however many clients there are. A node sends its Redis clients' writes the same way.
//
// The forwarder sends many clients' writes in one frame, learns of a new primary from its tree, and keeps a connection
// open to each secondary. A write stays on the forwarder's link to the primary until it is answered or its caller's
// time is up. One that has found no link in 3 s goes back to its client. Each link to a primary has only as many writes
// in flight as it has credits, and the rest wait with their sender.
//
// Writes go straight to the primary in two cases. One is a region with no follower. The other is a client, node or
// gateway for which a primary in its own region promptly confirms 500 writes a second. After a write that fails, is
// shed or takes a quarter of a second, it uses the forwarder for at least 5 s.
//
// # Routing
//
// The seeds are the addresses that were given to Dial. The client's reader is the follower that it reads a group's
// shards from.
//
//   - All is well: the client reads from one follower in its region for each group of shards, and writes through the
//     region's forwarder. It draws that follower from those of its zone, or of the region if it has none there.
//   - It makes over 256 reads a second in one group: the client takes those followers in turn, each for 256 reads and
//     at least 50 ms. The next one must first serve a spare copy of a read. Watches and subscriptions stay with one.
//   - The layout marks a follower's host as short of processor time: the client leaves it, unless that holds for over
//     half of the group's followers in the region. A follower of another zone takes its place, so the rest of the zone
//     gets no more reads.
//   - A connection has been unused for a minute: the client closes it. It keeps its readers' and those that have
//     carried writes for ten minutes. The first read on a new connection may wait for a round trip to the primary.
//   - A read is refused, or its connection ends: the client tries another follower of the region, in another zone if
//     there is one, and then two further ones, and moves to the node that answered. In a group of up to nine nodes it
//     goes on to the rest, with the sync set last.
//   - In a larger group, those four have been stale for 2 s: the client sends a spare copy of a read to one more node
//     every 1.5 to 6 s, a region at a time and the sync set last, and moves to the first that serves it.
//   - In a larger group, no read has been served for 2 s, six nodes are down and no follower is connected: the client
//     asks the members before it dials more followers, unless it has seen signs of a crowd.
//   - A read takes 15 ms more than the trip: the client also sends it to the next node, which is called hedging. It
//     waits 48 usual trips within a region instead if that is longer, and 250 ms if the read's age is under 0.5 s. It
//     opens a connection for that only once the read has waited 250 ms, or the reads on a silent follower have between
//     them. In a session's first second that is 750 ms. A long read of collections is not hedged while its node reports
//     progress.
//   - It has left the follower that it drew, or reads from a far node: the client tries a better one twice a second,
//     with a spare copy of a read. So clients spread out again after a fault. A node that has failed in the last 3 s
//     must serve 16 of those in a row.
//   - A log lacks a Watch's position: the client asks the next nodes as for any refusal, and then all the group's other
//     nodes at once. It gives ErrTrimmed when all lack it. If some do not answer, it waits for the timeout, and then
//     gives ErrTrimmed only if those are followers. A context that ends sooner gives its own error. A gateway stops
//     waiting up to 0.5 s earlier, and after a minute at most.
//   - A primary is gone: the client waits. The forwarder repeats the writes on the new primary, under the same request
//     ids.
//   - Its follower has answered nothing for 2 s: the client reads from the next one, whatever the callers' timeouts. A
//     node that has failed is used again only once it has answered.
//   - A shard is moving, and no node of its new group answers: the client uses the group that the shard is leaving.
//   - A large request or answer is still crossing a slow link: the client waits, and does not count that time as
//     silence.
//   - A lookup of a node's name takes over 100 ms: the client dials the address that the name last had. Nodes do the
//     same.
//   - A node refuses its token, or has a bad certificate: the client takes that node for down. It gives ErrNoAuth once
//     three nodes in a row have done so, or all of a smaller group, and none that accepts it is connected.
//   - A connection ends: the client asks for the newest layout on any open connection, and otherwise asks its seeds.
//   - A shard serves none of its reads, or none of its writes: the client retries one call for all that wait.
//   - A node has served nothing for a second: the client sends it one frame at a time, up to half a second apart, until
//     it answers.
//   - A whole group has served no read for 250 ms: the client lets at most eight reads a second look for another node.
//     The rest wait until one is served.
//   - A node says OVERLOADED: the client waits as long as the node asks and tries twice more, never spilling from
//     followers onto the sync set. A write that may have committed is tried about once a second until its timeout.
//   - A forwarder says that its primary is flooded: the client sends that primary three writes for every two that are
//     confirmed promptly, and one for every two slow ones. It fails the others itself and retries none, until it has
//     had no need to for half a second, or has heard neither a refusal nor a prompt confirmation for 3 s.
//   - Independent callers send many small frames of reads on one connection: the client gathers them into one frame for
//     each interval of four usual round trips, from 0.9 to 3 ms. The interval is at least 0.2 ms for each group that
//     the client reads busily, up to the same 3 ms. It starts once an interval has over about 1.35 frames. It never
//     delays writes, callers that wait for each answer, or a frame that already has 8 reads (64 if four trips take 3
//     ms).
//   - One frame confirms 16 writes or more: the client lets their callers run before it sends its next frames, so that
//     their next writes share those. It sets no timer for that.
//
// Attempts on other followers, and retries after OVERLOADED, draw on a budget of two a second plus a tenth of the
// client's requests. It holds at most 20, plus a second of requests. For each group, such attempts may open two
// connections at once, and then one every 1.5 s.
//
// # Finding another way
//
// Any node that holds a shard forwards its writes. Once a write has taken 250 ms more than its round trips (up to
// 750 ms if its last writes were late too), has failed or was given up, the client searches on its own clock, so the
// callers' timeouts do not matter. It asks its forwarder twice a second how it fares. The forwarder asks the members,
// and a follower in each other region if those are silent. It does that once for all its clients.
//
//   - If the forwarder is gone, or does not answer for half a second, the client takes the first other forwarder that
//     answers, beginning with one on another host.
//   - If the forwarder is cut off, which it knows within about 2 s, the client tries other ways at once, beginning with
//     a follower that the forwarder has found to hear the primary.
//   - If the forwarder delivers nothing, and knows of no follower that fares better, the client waits until the write
//     is 4.5 s old, and then tries the members first. So a crowd does not bury members that have stopped.
//   - If the forwarder has delivered a write in the last 3 s, or hears every member while writes wait for the primary
//     or nobody leads, the client stays.
//
// The other ways are the next forwarder, one in another region, a secondary, the primary, and then any holder. The
// client opens one of them every 1.5 s, and the next at once if a port refuses. A follower in another region to which
// it is already connected is tried at once. It tries each with a write whose condition cannot hold, which changes
// nothing. If none gets through, a write that has reached no node reports their refusal, by preference the primary's.
// When one gets through, all of the group's shards that were not being served take that way. The client then tries a
// better way once a second, and returns when that gets through. A client whose region has no follower writes to the
// primary, and searches in the same way after a second. While the primary still confirms its other writes, it waits
// 4.5 s.
//
// # Waiting in line
//
// A node that is starting, recovering or taking in a crowd tells the client that it is in line. The client keeps its
// place with its reader and its forwarder, and hangs up on any other node that is not serving yet. If its reader lets
// it in first, it writes through that until the forwarder does too. In a crowd it first gives the forwarder's line 3 s
// more. Dial waits in line for up to 15 s.
//
// Nothing proves that such a notice is from a healthy node, so it never stops the search. Once a write is 4.5 s old,
// the client tries another region, and then a member. After an outage of every node, that age counts from the first
// notice. A forwarder that has just let a crowd in gets 4.5 s again, unless it says that it is cut off. After about 6 s
// in line the client also asks its seeds for a newer layout.
//
// If its reader is starting or recovering, a read at once tries a neighbour, a follower in another region, and then a
// member. After that it tries another region and a member in turn, 3 s apart, so it can wait 3 to 6 s if those have
// just started too. Reads that have reached a member go back to the first follower that serves one, however slowly. If
// its reader serves and only has a line, a read tries one other follower every 3 s, and a member only after 4.5 s. So a
// crowd that connects all at once stays off the members.
//
// A client is in a crowd for 4 s after a node has answered a question late, a line has been moving, or a second node
// has told it to wait. It then gives its forwarder 2 s to answer, and its reads and its search each open a connection
// about every 3 s. Meanwhile, a read that is refused, or whose reader has been silent for 250 ms, asks a node to which
// the client is already connected. While no node answers at all, a client dials each of its nodes up to 1.5 s apart.
//
// # Limits
//
// A call that is shed fails with ErrOverloaded.
//
//   - Client, when for 250 ms every answer to a shard's reads, or to its writes, has taken 100 ms more than its round
//     trips, and at least 32 are in flight: it keeps in flight half a second of them, a second of the load from before,
//     or 64, whichever is most, and sheds the rest. Those reads are not hedged to members.
//   - Client, when a read of collections is at work on two nodes: it goes to no third until they have reported no
//     progress for 1.5 s.
//   - Client, when 49,152 calls are in flight: each shard gets only its even share. At 65,536 calls or 256 MiB, all are
//     shed. A node that passes requests on has an eighth of --memory in place of 256 MiB, and at least 32 MiB.
//   - Client, when 65,536 watches are in flight, or they take half as many bytes as calls may: further watches are
//     shed. They take no room from other calls. A gateway has these limits and the ones above for all its clients
//     together.
//   - Client, when a gateway has refused it for its own overload in the last 2 s: it bounds its calls in flight there,
//     so that about one in nine is refused, and sheds the rest. An answer within 50 ms ends that.
//   - Gateway, when rounds of its Go clients' turns have taken over 100 ms each for a second: once a round has taken that
//     long, each further turn passes on one request, and its others are shed.
//   - Gateway, when a Go client has as many reads of one shard in flight, or as many writes, as are left of its 16,384
//     places: further ones of that shard are shed. So one shard can take 8,192, and shards that are down always leave
//     room for the others.
//   - Gateway, when a Go client has 24,576 watches: further watches are shed. A node counts the gateway's own
//     connection as one Go client's.
package route
