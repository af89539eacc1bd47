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
| The recipe took a token only after a write. That does not keep a user's reads in order when somebody else writes. The ported program had no token at all. | [Coming from Redis](../docs/redis.md#carrying-a-position) has a function that renews the token at each read. Between two gateways, 25 of 25 reads went backwards without it, and none with it. |
| `CS.RESUME` failed in redis-py's default pipeline, and on the empty token of a first visit. | That function shows both. |
| No page showed how to make a follower refuse. The follower's port had to be worked out from a formula, and `cascade locate` failed because it tries only the three nodes that were frozen. | [Concepts](../docs/concepts.md#one-read) has the commands. |
| Concepts said that quick reads go on during a failover. Those of a new connection do not. | It says so, and why. |
| A node's two ports had five names: `--listen`, wire, cluster, `resp` and standalone. A plain `GET` is linearizable on a node and quick through a gateway, which took three pages to find. | There is a [table of ports](../docs/deploy.md#ports), and the difference is stated at the top of the page on Redis clients. |
| `RENAME`, `COPY` and `TIME` were in no list of absent commands. `COMMAND LIST`, which the manual offered as the test, names `PSUBSCRIBE` and `FCALL`. | The lists name them, and the test is the manual's own list. |
| Shape flags, to found, cut, far, donor, hedge, thin client, seed, reader, receipt, sweep and boots were used before any definition. | Each is defined on its page, or in the glossary. |
| Every figure on the page about failures was of an old commit, and some contradicted the text beside them. A stalled head cost 0.5 s in the table, and about 50 ms in the text. | Those runs, and the like on seven other pages, are [in the journal](figures-of-earlier-builds.md). A small drill of `f475a4a4`, with the seed 212793564706052, [took their place](figures-of-features.md#single-faults). |

## Choices

Old figures could have stayed with their labels. They did have labels, but a newcomer cannot tell what a commit's hash implies. The price of moving them is that
overload, resizing and single calls now have commands in the manual, and figures only in the journal.

The README's whole Go program took a quarter of its lines. It is now on the client's page, and the README keeps its three calls.

## Still hard to read

The tables of limits in `overload.md`, the routing in `client.md`, the hang-ups in `gateway.md` and the cases of `cascade recover` have many conditions each. Shorter wording would drop facts, so they get simpler only when the rules do.

## Cutting the pages for users

The pages for users had grown to 40,000 words, and the list of known issues was two fifths of the README. They now have about 13,700, and the README under 1,000.

| What went | Where it is |
|---|---|
| Five lists of commands, kept by hand | One page that a test generates from the servers' tables. The old lists lacked `ASKING`, and some of the commands that `MULTI` refuses. |
| What each check and scenario requires | Beside the checks, and in the documentation of package `faults` |
| The Go client's routing | The documentation of package `route` |
| The table of timeouts | The `timing.go` files, which it repeated |
| The proofs of what no store survives | Each case's page under `bugs/`, which the manual links to |
| Runs of single features | [Figures of single features](figures-of-features.md) |
| The glossary's terms of the protocol | The rules that define them |

Merging pages saved much, since those on lists, streams, collections and scripts each restated the rule of one shard and the limits of one write.

The notes on Celery and RQ were tried against a secure cluster, through both kinds of gateway. Celery's worker ends with an error unless it has `--without-gossip`, and its results fail in a numbered database. Both were asides in a table, and are now stated in full.

## Cutting the pages for operators and on the internals

These 21 pages had 50,000 words, and none took a reader all the way to a secure cluster: credentials, units, zones and the gateway were on four others. They are now 14 pages of about 13,000 words.

| What went | Where it is |
|---|---|
| Tables of flags, metrics and alerts' thresholds | `--help`, `/metrics` and `deploy/alerts.yml`, which they repeated |
| Byte formats, tuning, inner limits and the further cases of each rule | A `doc.go` in each package. That is over 30,000 words, most of which were moved and not rewritten. |
| Runs | [Figures of single features](figures-of-features.md) |
| What single old releases do, and the list of fuzz tests | Nowhere |

Deleting the tuning was the other option. It lost because many of its figures are promises, and nothing else said how they fit together. The price is that these comments can go stale, as the pages could.

The commands of `docs/deploy.md` were cut out of the page and run in a network namespace that had its addresses, with only the folders changed. The model that wrote the page made this trial, so it shows that the commands work, and not that they are understood.
Such clusters ran RQ, lost a node, a disk, a control member, a zone and all power, and had their store rebuilt. One of `6e8a7280` was upgraded by the manual's steps. The systemd commands were not run.

| What tripped | Change |
|---|---|
| RQ's worker got `NOPERM` with a token that was confined to its database, since it subscribes to channels. | The example gives `--channels rq:`. |
| `6e8a7280` has no `--zone`. | The upgrade says when to add it. |
| `cascade node --help` said that a stop can take 30 s. | It says eight, as the code does. |

## A new user's trial

A model that saw only the manual and the binaries deployed a secure cluster in three zones, with each process in a network namespace. It ran Celery, RQ and django-redis, lost machines, upgraded from `6e8a7280`, went back, upgraded again and restored a backup.
The commands of the deployment worked as typed, and none of 10,499 confirmed jobs or 9,785 confirmed writes was lost. It did not try systemd, Kubernetes or a bucket, and nobody has repeated the trial on the corrected pages.

| What tripped it | Change |
|---|---|
| Queue workers hung for good after a gateway's machine died, and the advised timeout did not help Celery. | A recipe with keepalive, and rows for gateways and control members under "A dead machine" |
| Celery needs two databases, and a confined token has one. | Tokens for each library. Celery takes one for its broker and one for its results. |
| `restore --database` said "would", and went ahead without a terminal. | It says "will" unless it asks, and the manual names `--dry-run`. |
| The way back had no steps, and the old binary exited on `--zone`. | Three steps |
| `status` showed no hold after going back. | The manual says so. Only a node of the new release can be asked, so showing it would need a new call. |
| A refused restore named a stored key of a numbered database. | It names the key and the database. |
| One dead node drew a warning that hid that writes go on, and advised a setting without its risk. | It says both. |
| A first log line read as if the machine had been resumed. `status` gave its likeliest reason last. The archiver's lifetime read as a slow stop. | Reworded |
| Folders that no step made, two forms of a URL, and five undefined words | Stated in place |

The hang was then compared with Valkey 9.1.0. Both servers' namespace was deleted under waiting workers, and came back after 10 s. Each worker was then sent one job, in one run.

| Worker | Cascade's gateway | Valkey |
|---|---|---|
| Celery, defaults | Not run in 3 minutes | Not run in 3 minutes |
| Celery, keepalive alone | Run within 10 s | Run within 10 s |
| RQ, defaults | Not run in 3 minutes | Not run in 3 minutes |

Celery's two tokens ran a chord and a ping, and django-redis ran with its own.

A script then checked the names and links of every `doc.go`, and the figures in those of seven large packages were compared with their constants. Four statements were stale: a missing section of the stored keys, how often a layout is stored whole, when a long read goes to a third node, and that no command blocks.
