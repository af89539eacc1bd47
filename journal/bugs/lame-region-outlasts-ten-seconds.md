# A region that answered pings but could not sync stopped writes for up to 30 s

Status: fixed.

The tester of the core made one region of three lose its large packets, stop reading its entries, or hang all its disks. Writes stopped for 13 to 30 s, even if that region held only the far secondary.
A full cut of the same region cost 1.4 s.

The primary tried the lame member's neighbours first, for over a second each. Its turn (S16) ended meanwhile, and its successor began again with the same waits.
Each change of primary also restarted the wait of a far secondary that alone could have gone on.

Three rules changed:

- While a member or joiner answers pings and acknowledges nothing, a node of another region is invited beside its neighbours. The first that is ready joins.
- A primary that was offered the shard for lack of progress gives each member 1 s for its first answer, not 2.5 s.
- A secondary that has had no proof for 5.5 s, across a change of primary, does not wait for the other secondary to agree.

The tester's faults now stop writes for 2 to 9 s. It costs a second invitation in such faults, and the seat may go to a farther region until the planned member returns.

`TestS16ARegionThatCannotWorkLosesTheShard` shows it.
