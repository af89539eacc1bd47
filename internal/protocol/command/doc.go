// Package command is the one engine for Redis's commands on keys of every type. It is pure.
//
// table.go lists the commands. Their bodies are in strings.go, keys.go, hashes.go, lists.go, sets.go, sortedsets.go and streams.go.
// A script is a command that runs others, through an Interpreter that only servers have (script.go).
// Every interface parses a user's words into a Call, and sends that as a shard.Command:
//
//   - One that writes is an op of a write. The primary turns a write's ops into effects against the end of its
//     log (W1), in evaluate.go, and has a Runner run the commands among them. Only effects and replies are logged.
//   - One that only reads is a query. Any copy has a Runner answer it at one position.
//
// Either way a Writer words the reply in RESP, and the work is charged to a Budget. The commonest commands on
// strings and keys also have a Plan, which a server can send in their place.
//
// Beside the engine stands what a primary needs to feed it: an Overlay of the entries that are not yet
// applied, and its memory of Deletions and Postmarks. See journal/one-engine.md for the designs that lost.
package command
