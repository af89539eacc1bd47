# One short-lived key can keep a live copy of a Cascade behind

Status: open.

**Found by** the tester of the operator's tools.

**How it shows.** A shard has 1.2 million idle keys, and one sorted set of over 1 KiB that gets `ZADD` and `PEXPIRE 1000` 50 times a second. The lag of `import --from cascade:// --follow` stays between 2.5 and 8 s. With a lifetime of an hour it is 0.1 s.
By the code, the lag of a large cluster could pass `--keep-log`, which ends the import.

**Cause.** `shardCopy.run` mends a key that has expired in the target by reading its whole shard. By then the deadline in those rows has passed too, so the next change finds no key, and it all starts again.

**A fix to try.** Read only the outdated keys, at a position, and pass over their changes up to there. Or store such a key without its deadline until the shard has caught up.

**Test.** `TestOneMoreReadOfItsShardMendsAShortLivedKey`, which is expected to fail.
