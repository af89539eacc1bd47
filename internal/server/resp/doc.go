// Package resp serves the Redis protocol, on a node and on a gateway. The two differ in little but that a node has a
// copy of its own to read from. Everything else goes to a router.
//
// A connection with no input is parked, and has no goroutine (idle.go). When input comes, the loop in ready.go reads it
// together with that of all other ready connections. Then each command goes one of two ways.
//
// A read is held for a turn (held.go, turn.go), which answers the reads of many connections together: from the
// node's copy (owncopy.go), or by one request for each shard (fetch.go). A turn never waits for a client or a disk,
// and leaves in the input whatever it cannot answer.
//
// Any other command, and any read that is left, is dispatched on a goroutine of its connection (conn.go) by its row in
// commands.go. One that must wait becomes a step (step.go), and then a job (job.go) in the connection's flow (flow.go).
// The flow sends each shard's jobs a request at a time (flightstart.go, flight.go, lane.go), keeps the order across
// shards where that is asked for (order.go), and writes the replies in turn. Meanwhile it reads on, for further
// commands or a hang-up (listen.go, wakeups.go). A command that blocks is an ordinary one that is tried again when it
// is woken (blocking.go).
//
// Either way, readorder.go alone places a linearizable read among those around it, by the dates of readdates.go.
//
// Other files bound memory (memory.go), keep a write that its client has given up from landing late (abandoned.go,
// leavers.go), and end connections in a planned stop (lastcall.go).
//
// # A planned stop
//
// A server first answers every command that it has taken, if need be with an error. A node's handover and the waits
// below share one deadline of 7 s, so a stop ends within 8 s. A pipeline that is still arriving or being read then is
// cut, as by a crash. A gateway has the same waits and the same deadline.
//
//   - It first stops only its blocking pops, and serves all else until half a second after the last of those (pops.go).
//   - It waits up to 5 s for the rest of a pipeline with writes, whose end is a pause of 1.5 s. For whole commands
//     that come under 1,200 bytes at a time, those times are a second and 0.1 s.
//   - It waits up to a second for the EXEC of an open WATCH.
//   - It waits for ioredis and node-redis to read their replies and close, if they have written, and any writer that
//     goes on sending. Older versions of ioredis give no name, so this is also for a nameless RESP2 client that spells
//     its commands in small letters. That lasts up to 5 s.
//   - It waits for a client that is still reading its replies, until the deadline.
//
// ioredis and node-redis send again only what got no reply, so the node takes no more from them, unless that is behind
// a write which has failed.
package resp
