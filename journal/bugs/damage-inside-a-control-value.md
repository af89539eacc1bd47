# A control member does not notice damage inside a stored value

Status: open.

A review of [the check at a member's start](damaged-control-database-panics.md) found it. That check reads the keys and the pages, and etcd's file has no checksums. With one bit of a config flipped, the member starts, and serves a sync set that names another node.
Damage to the pages after the start can still end a member with a panic, and one that was [rolled back in place](k26-rolled-back-member-panics.md) exits once.

These options were weighed by reading the code. None has been built.

| Option | What stands against it |
|---|---|
| A checksum in each config | A swap compares the stored bytes with its own encoding of the last config, so an older release could never swap it. It needs a feature level, and swaps that accept both forms. |
| A checksum under a key of its own, which a member checks at its start | Every swap gets another put, and damage after the start is still served. |
| etcd's comparison of hashes with the other members at a start | It does not say which member is wrong, so it can stop a sound one. A lone member has nobody to ask. |

`TestDamageInsideAStoredValueIsFound` shows it, and is expected to fail.
