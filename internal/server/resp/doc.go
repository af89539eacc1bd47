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
// commands.go. One that must wait becomes a step (step.go), and then a job (job.go) in the connection's flow (flow.go). The flow
// sends each shard's jobs a request at a time (flight.go, lane.go), keeps the order across shards where that is
// asked for (order.go), and writes the replies in turn. A command that waits for something else than a request, as a
// blocking one would, belongs there too: the flow already reads on for a hang-up, and sends earlier replies.
//
// The remaining files bound memory (memory.go), keep a write that its client has given up from landing
// late (abandoned.go, leavers.go), and end connections in a planned stop (lastcall.go).
package resp
