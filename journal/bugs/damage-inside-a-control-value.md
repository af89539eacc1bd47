# A control member does not notice damage inside a stored value

Status: open.

A review of [the check at a member's start](damaged-control-database-panics.md) found it. That check reads the keys and the pages, and etcd's file has no checksums. With one bit of a config flipped, the member starts, and serves a sync set that names another node.
Damage to the pages after the start can still end a member with a panic, and one that was [rolled back in place](k26-rolled-back-member-panics.md) exits once.

No fix has been tried. A checksum in each stored value would find the first case. Older releases parse a config to its end, so it must wait for a feature level, and the configs that are stored by then need rewriting.

`TestDamageInsideAStoredValueIsFound` shows it, and is expected to fail.
