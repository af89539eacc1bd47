# Programs of 3b92399 left collections and homes out in silence

Status: fixed before any release.

Both were known, and the manual only warned of them. Both showed with that release's binary against four new nodes.

**Its `Watch`** gave `SET {u}a` and `SET {u}b`, and not the `HSET {u}h` between them, since the node took that out for a client that would misread it.
A program that drops cached keys by a feed would keep a string that `SUNIONSTORE` had replaced. Now the node or gateway refuses that page of the feed, as it does a read of the key.
The feed of a tag without collections goes on, and so does one that meets only a message or a collection's deletion.

**Its `backup`** ended well with no homes in its manifest, so a restored cluster could give a user another tag. Now a node with homes refuses a backup's connection from a program below feature level 3.
The refusal starts with `NOPERM`, since after other words that program asks every node thirty times. Its `export` opens the same kind of connection, and is refused too, though no export has homes.

Refusing every old program at level 3 would have been simpler, but the level rises by itself, and would stop clients that use neither feature.

**Tests.** `TestAnOlderClientsFeedSkipsNoChange` replaces the check that such a feed has only strings. `TestAProgramThatKnowsNoHomesTakesNoBackupOfThem` has the other.
