# Calls through gateways

## The problem

A Go client's request through a gateway is a call in two routers. The gateway's had a life of its own: 6 s for a read and 15 s for a feed, under one counter of 8,192 for each client.
The tester of clients showed three results: [watches took every place](bugs/watches-block-reads-at-gateway.md), [so did a dead shard](bugs/one-dead-shard-stops-all-at-gateway.md), and
[the gateway's verdict came too late](bugs/watch-never-trimmed-at-gateway.md). The figures below are computed, and only the chosen options were built.

## When the gateway's call ends

| Option | Places held by 5,000 reads a second that are given up after 0.1 s | Verdict |
|---|---|---|
| A timeout of its own | 30,000 | It was the bug. |
| The caller's deadline | 500, but 75,000 if the callers cancel under the default timeout | Not enough. |
| The deadline, and a withdrawal | 500 | Chosen. |

An older gateway already heeds a deadline before any request. It would hang up on the new verb, so that goes by the level in its greeting.

The deadline is on the gateway's clock. A poor reading of that clock would fail every short read, so such a refusal makes the client read it again, as for a write.
A cut-off gateway now answers each short read at its deadline, and no longer seems silent. So a call that is given up also has the client question its gateway.

## How the refusal gets back

A fixed, shorter search for feeds would ignore `Options.Timeout`, and help no other call. Ending every call early would cut short a slow one that is about to succeed.
So only a call that has met a refusal ends early, by a tenth of its time and 0.5 s at most. The client spends the rest on another attempt, whose "no answer" does not replace the refusal.

## Sharing the places

| Option | With 128 of 4,096 shards dead | Verdict |
|---|---|---|
| An even share of at least 64 once three quarters are taken, as in the router | 128 times 64 is all 8,192. | It fails for two groups. |
| A place only while the shard holds fewer than are free | 127 of 16,384 stay free. | Chosen. |

One shard can then take half, so the total was doubled, and no burst that fitted before is shed.

## What stays

A node counts a gateway's connection as one client's. So all clients of a gateway share 24,576 watches at each follower, and further ones must go to another.
