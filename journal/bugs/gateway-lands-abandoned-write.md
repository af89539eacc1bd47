# An abandoned write landed over a later one through the same gateway

Status: fixed. [One rule](../gateway-hang-ups.md) has since replaced the fix that is described here, and covers what it left open.

A client sent a `SET` to a shard that was slow or failing over, closed its connection, and set the key again on a new one. The first value could win, in two ways.

| The client | Why |
|---|---|
| Closed within 100 ms of its write | That was taken for a script that closes only its sending half, so nothing held the later write back. |
| Had sent a `PING`, or another command that waits for all before it | The connection did not listen during that wait, and missed the hang-up. |

The two kinds of close look alike until a reply draws a reset, so the gateway no longer guesses. After any hang-up, the connection's unfinished writes hold back later writes to their shards.
They let go once they are settled, or once a reply has shown that the client still listens. A connection also reads ahead while it waits, up to 8 MiB.

The cost is that `printf ... | nc` can delay other writes to its shards by one commit.

A connection still does not listen during `WATCH`, `CS.CHANGES` or a read under `CS.ORDER ALL`. It has no write in flight then, and looks for a hang-up before its next.
Nor does it while a write runs on borrowed memory, because its answer found no room. That one is not covered.

`TestWritesThatWereGivenUpAtOnceLandBeforeLaterOnesOrNever` shows it.
