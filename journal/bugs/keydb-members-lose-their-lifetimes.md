# An import dropped the lifetimes of KeyDB's members without a word

Status: fixed.

KeyDB's snapshots have Redis's format, and keep a member's lifetime in two properties behind its key. The import passed over them, so a member whose time had long passed was stored for good, with exit code 0.

The pass that tests the checksum now notes those keys, and they are left out and named, like a hash whose fields expire. A key whose member gets a lifetime while the source is followed is named too.

`TestAKeyWhoseMembersExpireInKeyDBIsForeign` and `TestAKeyWhoseMemberGetsALifetimeInKeyDBIsNamed` show it. Their input is spelt out by hand, and no KeyDB was run.
