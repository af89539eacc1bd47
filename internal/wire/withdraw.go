package wire

// Withdraw says that nobody waits any more for the request with the same Call: any at a gateway, or a Get with
// queries at a node. It has no answer of its own.
const Withdraw Verb = 40

// Working is a Code that ends no attempt. It says that a long query is getting on, and its answer is still to come.
const Working Code = 0x7d
