# A failed restore of a tag can leave one huge collection partly restored

Status: open.

**Found by** the fixer of [a wider bug](tag-restore-takes-an-expiry-for-a-write.md).

**How it shows.** Over 2 MiB, or 100,000 members, of one collection differ from the saved one. The command is killed, the shard is down for a minute, or a program writes that very key, between two of its writes. The key then has some of the changes. It keeps every member that it had and that was saved, unless it is a stream or had another type. A second run finishes it.

**Cause.** No write can hold more, and a collection's members are stored under its key's name, so no write can swap in a collection that was built elsewhere.

**What was tried.** Writing only the differences makes most such keys one write. Building the key under another name does not help, since `RENAME` copies the members within the limits of one write. A fix needs a stored form in which a head points to its members.

**Test.** `TestAKilledRestoreLeavesAHugeKeyAsItWasOrAsItWasSaved` is expected to fail.
