# A write of many cold members never ended on a slow device

Status: fixed.

The [check of the write path](../check-of-the-write-path.md) found it. With 10 ms for each read and no page cache, an `HSET` of 1,500 fields took 15 s, and a write may be held for three.

A command looks its members up one by one. Only the rows of a write's keys were read side by side.

A worker now waits for the first two members that are not in memory. It takes any further ones for absent, only to learn their names, reads those 64 at a time, and evaluates the write again.

| Option | Verdict |
|---|---|
| Have each command name its members first | The next command could forget it. Not built. |
| Always make a dry run | It doubles the work of writes that are in memory. Not built. |
| **Let a run turn dry at its third miss** | Chosen. A script is left out, since what it does with an absent member could take any time. |

Such a write is evaluated twice. An `HDEL` of 1,500 cold fields, on three real nodes with that delay, now succeeds.

Test: `TestColdMembersAreReadSideBySide`.
