package shard

// Postmark keeps a write that was held on its way from landing over one that was sent after it (W5).
// Its times are on the clock of whoever has the write. The zero Postmark yields to nothing.
type Postmark struct {
	// Sent is no earlier than the write left the server that took it from a client.
	Sent Instant
	// Yields is the last moment at which another write of its keys may have been sent, if that one is to come first.
	Yields Instant
}
