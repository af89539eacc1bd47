package wire

// A node of level 4 sends these to the former owners of its Redis Cluster clients' shards. Shards have no owners any
// more, so both are answered at once with nothing. They need the admin token, and can go when level 4 is no longer read.
const (
	HandOver Verb = 48
	Depart   Verb = 49
)
