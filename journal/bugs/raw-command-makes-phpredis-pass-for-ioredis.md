# One `CS.` command in small letters made phpredis pass for ioredis

Status: fixed.

**Found by** the tester of the fixes for clients, from the code. It was not run with PHP.

**How it showed.** After `cs.homes`, a nameless connection was sent to the heir at a cut, and would be sent away in a planned stop. phpredis [crashes](drain-crashes-phpredis.md) if its map lacks that node.

**Cause.** Small letters were taken for the library's spelling, but PHP programs spell Cascade's own commands themselves, in `rawCommand`.

**Fix.** Those commands no longer count.

A standard command that is sent that way still counted, and a later tester showed that with PHP. After one such `set`, phpredis 5.3.7 died at a planned stop of the only shard's owner.
That program now lives, since a stop [no longer goes by spelling](send-off-doubles-a-ruby-pipeline.md). At a cut, the spelling of most of a connection's commands with a key decides. One command without a key in small letters still settles it, since ioredis begins with one, and its program may then spell the rest.
A PHP program that sends that, or mostly raw commands in small letters, has the same bytes as ioredis, and stays with [the open bug](drain-crashes-phpredis.md).

**Tests.** `TestANodeThatIsCutOffSendsOnlyPHPToAnOwnerInPlaceOfTheHeir` and `TestOneRawCommandDoesNotChangeALibrarysSpelling`.
