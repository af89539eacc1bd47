# Deleting many tags froze a server's table of tracked keys

Status: fixed.

The tester of limits cached 80,000 keys through a gateway, and deleted 30,000 of their tags. An unrelated key then stayed outdated in a client's cache for 8 to 19 s.

Each deletion walked every tracked key of its shard, under the table's one lock. The review that would have told clients to drop everything waited for that lock too.

A feed now links the entries of each tag. A deletion among 80,000 keys takes 47 ns (`BenchmarkDeleteTag`), and an entry has two more pointers. If the table stays locked for any other cause, its clients [are closed in time](../late-invalidations.md).

`TestTheDeletionOfATagVisitsOnlyItsKeys` and `TestATableThatStaysLockedRousesItsClients` show it.
