# A late run for a group cut a restored collection short

Status: fixed before any release.

**Found by** the tester of backups, by reading.

**How it showed.** One `restore --group 0` stalled, and a second one finished the group. The first then stored one line. `--resume` reported success, and a set lacked 1,000 of its 1,500 members.

**Cause.** A collection's first line deleted the key before it added its members, as an import must. Runs for groups share the locks, so nothing fenced the late one, and the file was already counted as whole.

**Fix.** A restore only adds members. It meets no key but its own, so its writes may now come in any order, and any number of times.

**Test.** `TestALateRunForAGroupCutsNoCollectionShort`.
