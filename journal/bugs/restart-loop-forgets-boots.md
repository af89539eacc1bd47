# A loop of failed starts cost a node its standing

Status: fixed.

The tester of libraries and tools let a supervisor restart three members 1,030 times with a wrong `--control`. Once the flag was right, no shard came back, though every disk was intact.

The folder kept its last 1,024 boots, and every start took one.

A full ring is now saved in `boots.old` before it drops anything. That file counts only while the ring holds its last boot, so erasing the ring erases it. Dropping only the boots
that no config names would not do, since a node does not learn of every config that names it.

It costs one more write for each 1,024 starts, and 20 KB of disk. `TestABootOutlastsAnyNumberOfStarts` shows it.
