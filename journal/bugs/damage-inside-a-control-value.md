# A control member did not notice damage inside a stored value

Status: fixed.

**Found by** a review of [the check at a member's start](damaged-control-database-panics.md).

**How it showed.** With one bit of a config flipped, a member served a sync set that named another node. On real processes it did so whether the bit was flipped while it ran or while it was down.

**Cause.** etcd's log has checksums, and its database has none.

**Fix.** A member keeps a checksum of each key, which it takes from each change as that is applied. Their sum at a revision is a tally. It checks each answer to a transaction against the checksums, and the whole database every 10 s.
It saves its last 4,096 tallies once a second, and checks the database against them before it starts. After any damage it exits, and says to start it with an empty folder. Members also [compare their tallies](../members-that-differ.md#tallies),
which covers a database that has none saved: one of an earlier release, one that came from the leader, or the last second before a crash.

| Option | Verdict |
|---|---|
| A checksum in each config | It needs a feature level and swaps that accept both forms, and leaves every other key, and the keys' names, unchecked. |
| A checksum under a key of its own | Every swap gets another put. |
| etcd's comparison of hashes at a start | It does not say which member is wrong, and a lone member has nobody to ask. |
| Checksums in a bucket of etcd's own file | A snapshot from the leader closes that file under any writer but etcd. This is from its source. |
| **Checksums in memory, and their sums in a file beside it** | Chosen. Nothing stored changes, and a tally stays true while an earlier release runs on the folder. |

**Cost.** A member holds about 100 bytes for each key, hashes what it answers, and writes up to 64 KiB a second while the store changes.

**Limits.** A lone member cannot check what has no saved tally. A running one can evaluate a condition against a damaged key until its next audit, and the comparison then finds that it differs.
Damage to the pages can still end a member with a panic, and its next start says why. An etcd of your own has only its own checks.

**Tests.** `TestDamageInsideAStoredValueIsFound`, `TestARunningMemberServesNoDamagedValue` and `TestASoundDatabasePassesWhateverBecameOfItsTallies`.
