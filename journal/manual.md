# A trial of the manual

**Question.** Can a programmer who has seen only the README and `docs/` start a cluster, port a Redis program, explain a refused read, and find the file for a new command?

**Method.** A model that had seen only the manual, and neither the source nor this journal, tried all four with a binary of `f475a4a4`. It then checked its answers against the source, and made the changes below.
No person has made this trial, and no fresh reader has tried the changed pages. The model read about half of the manual before it typed anything, which is more than most people would.

## What happened

All four tasks succeeded.

| Task | Result |
|---|---|
| Start a cluster | `cascade dev --demo` was ready in 0.8 s, on the ports that the README names. |
| Port a redis-py program with profiles in hashes, a trimmed inbox, an unread counter and a notification | It needed only tags on its keys and its channel. Without them, the error said what to do. |
| Keep its reads from going backwards | With `--wan deploy/regions.json`, it wrote through the gateway of us-east and at once read through that of ap-southeast. All 25 reads were old without a token, and none with one. |
| Explain a refusal | A follower cannot tell silence from being cut off. So it answers only with a recent proof whose position it has applied, and only once it has the position that the session names. `Judge` in `freshness/rule.go` agrees. |
| Cause one | `AFTER 1000000` gave `BEHIND`, and freezing all three members gave `STALE`. |
| Name the file for a new command | `plainCommands` in `resp/commands.go`, with its function in `resp/strings.go`. That was right. |

## Where the reader stumbled

| Place | Change |
|---|---|
| The example of notifications published without waiting for the subscription's confirmation, and redis-py does not wait by itself. A subscriber in a far region then got none of 5 messages, and all 5 once it waited. | The example waits. |
| The recipe took a token only after a write. That does not keep a user's reads in order when somebody else writes. The ported program had no token at all. | [Coming from Redis](../docs/coming-from-redis.md#reads-that-never-go-backwards) has a function that renews the token at each read. Between two gateways, 25 of 25 reads went backwards without it, and none with it. |
| `CS.RESUME` failed in redis-py's default pipeline, and on the empty token of a first visit. | That function shows both. |
| No page showed how to make a follower refuse. The follower's port had to be worked out from a formula, and `cascade locate` failed because it tries only the three nodes that were frozen. | [Concepts](../docs/concepts.md#making-a-follower-refuse) has the commands. |
| Concepts said that quick reads go on during a failover. Those of a new connection do not. | It says so, and why. |
| A node's two ports had five names: `--listen`, wire, cluster, `resp` and standalone. A plain `GET` is linearizable on a node and quick through a gateway, which took three pages to find. | There is a [table of ports](../docs/cli.md#ports), and the difference is stated at the top of the page on Redis clients. |
| `RENAME`, `COPY` and `TIME` were in no list of absent commands. `COMMAND LIST`, which the manual offered as the test, names `PSUBSCRIBE` and `FCALL`. | The lists name them, and the test is the manual's own list. |
| Shape flags, to found, cut, far, donor, hedge, thin client, seed, reader, receipt, sweep and boots were used before any definition. | Each is defined on its page, or in the glossary. |
| Every figure on the page about failures was of an old commit, and some contradicted the text beside them. A stalled head cost 0.5 s in the table, and about 50 ms in the text. | Those runs, and the like on seven other pages, are [in the journal](figures-of-earlier-builds.md). A small drill of `f475a4a4`, with the seed 212793564706052, [took their place](../docs/failures.md#measured). |

## Choices

Old figures could have stayed with their labels. They did have labels, but a newcomer cannot tell what a commit's hash implies. The price of moving them is that
overload, resizing and single calls now have commands in the manual, and figures only in the journal.

The README's whole Go program took a quarter of its lines. It is now on the client's page, and the README keeps its three calls.

## Still hard to read

The tables of limits in `overload.md`, the routing in `client.md`, the hang-ups in `gateway.md` and the cases of `cascade recover` have many conditions each. Shorter wording would drop facts, so they get simpler only when the rules do.
