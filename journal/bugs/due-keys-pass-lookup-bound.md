# One delete of large keys that were due deposed the primary

Status: fixed.

The tester who followed up leads sent one `DEL` for 500 keys of 1 MiB, which were due and not yet swept. The primary read all of them in one step, answered no
ping, and was replaced.

A write that meets due keys logs their deletes and is evaluated again. That also happened after it had passed the bound on lookups, with a new count each time.

A write that has passed the bound now logs the deletes that it found, and gets `TOOLARGE`, as it would for keys that are not due.

`TestW1DueKeysCountTowardTheBoundOnLookups` shows it.
