# Keeping services apart

## The problem

Any read-write token could read and delete every other service's keys, and one `CS.DELTAG` showed it. No token but the admin's could scan its own keys. A bulk load slowed every other writer, and in a flood all callers lost the same share of their writes. No metric said who made the load.

## Where a token is judged

Only the server that a client talks to knows its token, since gateways and forwarders use their own. So that server judges everything before it passes it on, in one place for each protocol. Both refuse what they do not know.

- On a Redis port, a name must become a stored key before it can reach any data, and that step now checks it. So each row of the command table is covered without a line of its own. A command outside the table is refused unless `resp/confine.go` names it.
- On the Go port, `Rights.Admit` looks at a request's keys, and refuses any verb that it does not list. A node knows a listener's channels only by hashes, so the answers of feeds are narrowed too.
- A script's undeclared keys are known only where it runs. The confinement travels with the call, behind its count of keys, and the server replaces whatever a client has put there. A field of the request was the other choice, but writes of many connections share one request.

A prefix does not confine a tag, since `other:{t}` has the same tag as `own:{t}`. So such a token may not delete tags, and its feed of a tag is filtered.
Channels belong to no database. Renaming them for each database would differ from Redis, and would cut a service off from an unconfined publisher. So they have a prefix of their own.

## An older release must not widen a token

Release `6e8a7280` refuses a whole list for a line with a fourth field. It would then keep its last list, and miss revocations. A new word for the access has the same effect. So a token with terms is written as a comment, and that release does not know it at all.
This needs no feature level, and holds after going back. A node of that release answered `NOAUTH` for such tokens, and adopted a revocation in the same file.

A new token reads no feeds without `--feeds`, since a feed shows values that have since been deleted. The tokens of `cascade init` keep the feeds of tags, so that credentials from it work with either release and with the manual's examples.

## Shedding the greediest first

One idea was to cap the greediest token whenever a server hears `OVERLOADED`, and to raise the cap slowly. It was not built. A full disk or one hot shard gives that error too, and would have throttled a token on all shards.

The queue for a primary's credits already lets the writes of quiet shards go first. A server now marks the writes of tokens that have under a quarter of its busiest token's, and those join the quiet line. Nothing changes while no queue stands.
In the model of `protocol/credit`, with a flood of five times the capacity, 10,304 of about 10,425 marked writes were in time, against 19% of all writes.

A marked write still waits in the primary's own queue, which credits keep at about 150 ms. So only a limit keeps a neighbour's latency near its calm value. Tokens that write straight to a primary, or through different forwarders, share it by links as before.

## Counting

A shared counter for each command would be a cache line that every core writes for every read. A connection has eight counters of its own instead, each one word with the command's number and its count. A scrape takes the counts out with one atomic operation each, so the totals are exact and never fall.
No single command is timed, since commands of a pipeline run together.
`BenchmarkBatchOf32Gets` took 7.6 to 9.7 µs before the confinement and the counts, and 6.5 to 10.0 µs with both, in six alternating runs on a busy machine.
On a machine of 32 cores, three alternating pairs took 9.7 and 9.1, 9.2 and 8.9, and on a busy host 18.2 and 17.2 µs. That benchmark has no token, and the count of a Go client's requests, one shared addition for each frame, was not measured by itself.
