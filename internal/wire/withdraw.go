package wire

// Withdraw tells a gateway that nobody waits any more for the request with the same Call. It has no answer of its
// own. Only a gateway whose greeting names shard.Level4 is sent it.
const Withdraw Verb = 40
