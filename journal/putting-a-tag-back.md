# Putting a tag back while its keys expire

**The problem.** `restore --tag` must overwrite no write that follows its list, and has only versions to guard with. An expiry changes a version too. [The bug](bugs/tag-restore-takes-an-expiry-for-a-write.md) has the runs that failed.

| Option | Result |
|---|---|
| Drop expired fields from the list | It is needed, but cures only fields that expired beforehand. |
| A condition that passes over expiries | A row would have to store the position of its last write by a program, which changes the format. Not built. |
| After a conflict, let the tag's log say who changed the key, and write again | **Chosen.** The three cases that had failed in every try succeed at the first: 100,000 of 100,000 keys, 3,000 of 3,000 fields, and 50,000 of 50,000. |
| Store the fields that expire soonest last | **Chosen too.** A retry races with the next expiry. In this order, the first expiry of a stored field means that all the remaining ones are due. |
| Build a large collection under another name, and rename it | `RENAME` copies the members within one write's limits, so it gains nothing over one write. |
| Write only the members that differ | **Chosen,** for all but streams, whose members depend on each other. A hash of 3 MB with 201 wrong fields takes one write, and a failure among several loses no member that both versions have. |

A live hash whose own fields expire more often than once in a commit and a read of the log can still fail each attempt. The command gives up after a minute, and advises deleting that hash.
