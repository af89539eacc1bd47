# A MOVED to the same node makes redis-py 4.3 lose its primaries

Status: fixed. Shards have no owners any more: each server is [a cluster of one master](../one-master.md), and sends no `MOVED`. The rest of this page is about the owners.

**Found by** the tester of Redis clients.

**How it shows.** With six reading threads, 4 to 6 `GET`s raised `IndexError` at the first planned stop, on `c8817e44` too. None of 30,867 did without a stop. Commands with `target_nodes=PRIMARIES` fail, or reach only some owners.

**Cause.** redis-py 4.3.4 takes a `MOVED` that names the owner in its own map for a failover. It marks that node as a replica, and keeps the mark when it renews its map.
A node sends such a `MOVED` when an owner falls silent. Since [the fix for phpredis](drain-crashes-phpredis.md), it also does in each referral of a nameless client. Drains therefore mark more nodes: one primary of five was left, against two to four on `c8817e44`.

**What is left.** Telling redis-py 4 from phpredis by its first commands, and naming another node to it, is left to try. A wrong guess would crash phpredis.

**Test.** `TestEachServerIsAClusterOfOneMaster`.
