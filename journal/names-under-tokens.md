# What a client names lives under its token

**The problem.** A client chooses its request ids and the ids of its listeners, and the servers trusted both. So one service could [take another's request id](bugs/token-takes-anothers-request-id.md), or [plant a listener](bugs/token-silences-anothers-listener.md) under another's id.

## Request ids

The server that admits a confined token's write replaces the sender's half of each id by a SHA-256 of that half and of the token's database and prefix. The other half stays, so counted ids still form runs, and no shard or log has changed.
Tokens that are not confined share one space, since each can write every key anyway. Tokens with the same keys share theirs, so a service can repeat a write across a change of its token.

All options were judged by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Always keep a fingerprint, and let only an equal one answer | The fingerprint is 48 bits of xxh3, which a client can match on purpose. Another's write would also still be refused. |
| Move ids from a feature level on | Servers learn of a rise at different times, and old gateways never do. A write that is repeated across that would apply twice, in an ordinary upgrade. |
| Let the primary look up both ids | It needs the owner in every write and a mark in every receipt, and a repeat through an old gateway still misses. |
| **Make it a term of the token** | Chosen. Every server that knows a token then treats its ids alike. Release f1b2a065 takes such a token's line for a comment. |

The price is that a confined token which f1b2a065 made keeps the shared ids until it is replaced. `cascade token list` says so, and the changelog has the step.
To reach a given id of another service takes about 2^64 hashes, divided by the number of ids that would do.

## Listeners

A node keeps a listener under the name of its token and its id. A gateway passes all its callers' listeners on under one token, so it first hashes each id with the caller's name.
A count of listeners shows those of other tokens under such a hash too. Hashing every id on the way in was simpler, but a gateway of the last release would then not have found its own listener in a count, and counted its subscribers twice.
