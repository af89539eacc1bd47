// Package cascade is the Go client for Cascade, a sharded key-value store whose
// reads are served by trees of followers.
//
// Writes go to a shard's primary and are retried without being applied twice.
// Reads go to a near follower, return the log position that they reflect, and
// never go backwards within a Session. Keys are strings of any bytes. Keys with
// the same {tag} share a shard, and can be scanned and written together.
//
// # Sessions and tokens
//
// A new client caps each read's age at its own age, so a restarted program never sees anything older than it saw
// before, and neither does whoever resumes its token. Its first read may therefore wait for the primary. With over 128
// shards that a session has not used, [Session.Token] reads none of their positions and names the client's start
// instead.
//
// A token has a checksum and no signature. A false position fails the session's next read of that shard with
// [ErrBehind], or with [ErrUnavailable] if that times out first, along with any that are in flight beside it. Later
// reads reflect all that had committed by then.
//
// # How the client gets around faults
//
// A program need do nothing for this. The client reads from one follower of its zone or region for each group of
// shards, or takes them in turn if it is busy. It writes through a forwarder, which is a follower that passes writes on
// to the primary, or straight to a near primary that confirms 500 of its writes a second.
//
// When a node is slow, stale or gone, the client tries others within a budget of retries, whatever its callers'
// timeouts, and repeats writes under the same request ids. With 65,536 calls or 256 MiB in flight, further calls get
// [ErrOverloaded]. The documentation of internal/net/route has the rules.
package cascade
