# Keeping a key's writes in order when its owner changes

The owners, the redirections and the refusals on this page have since given way to [one master](one-master.md).

A plain drain [swapped two writes of one ioredis client](bugs/owner-change-reorders-writes.md) for about one key in 750. Nothing names a client on two connections, so a rule must hold for all clients.

| Option | Outcome |
|---|---|
| Hold each connection's first write to a shard for 400 ms | Built: none of 28,000 keys was wrong. But every connection pays for each shard, always. |
| The former owner's write fails if its key has been written since it arrived | Built by the tester: none of 56,811 keys was wrong, with 90 errors. A client with an old map then fails on every hot key, and a drain is promised to fail no request. [Postmarks](postmarks.md) could do this, but their repeat is no help, since this client still waits. |
| Skip that write, and answer `OK` | Not built. It suits only a put behind a put. |
| The new owner asks the former ones to finish what they have received | Chosen: none of 63,192 keys was wrong, with no error. |

The first write reached its node before the second was sent, unless the network held it. So it is among what the former owner has received when it is asked.
Only a connection's first write to the shard has to ask, since its later ones are behind that. A connection whose commands are all known to be for another shard is not waited for.

**Whom to ask.** Each node follows its region's owners through the layouts. After a start, a stall or a cut, it also asks those that would have stood in for it.
Asking those before every write would cover any absence, but would let a frozen neighbour stall a healthy owner at any time.

**Circles.** On paper, the first design also let a node that is not the owner ask the one that is, in case it had yet to get the new layout. But then the first write would wait for the second.
So only an owner asks, and no map names it until its layout is 0.3 s old. Two nodes can still succeed each other in different shards, as all do after a start. A request therefore names the time of its change, and does not wait for a connection that itself waits for a change which is no earlier.
At first a stall counted as such a change at its own time. On an overloaded machine 5 of 38,178 keys were then wrong, perhaps because a former owner's stall outranked the drain. It now ranks a minute earlier.
The other suspect was a connection's single look of 1 ms for the end of its input, which can run out before it has read anything. It now reads until it has what the kernel showed.
With all nodes frozen for 120 ms twice a second, and three clusters on three cores, 38 of 139,101 keys were wrong before these two changes, and 2 of 270,390 after. A trace of such a run found [a chain that was taken for a circle](bugs/heir-gives-way-to-its-former-owner.md).

**Limits.** A former owner answers after a quarter of a command's time at the latest, or one client that takes no replies would stop the rest. [That case stays](bugs/silent-owner-reorders-writes.md).

## A planned stop

A stop changes no layout, and [closed its connections under ioredis](bugs/planned-stop-swaps-cluster-writes.md), which then picks a random node for each command. So the client must have a new map before its connection ends.
Each run had eight nodes and 11 to 15 restarts. Clients of ioredis 5.11.1 and 6.2.0 sent ten `INCR`s to each of 7,500 to 13,000 keys. The figures are a client's keys that had them out of order.

| Option | Reads too | Only writes | Only writes, 1 ms apart | Keys that failed with `enableAutoPipelining` |
|---|---|---|---|---|
| Close at once | 53 and 81 | 1,543 and 2,145 | 782 and 1,090 | None, or 20 if it never rests |
| Leave the maps, and after 0.5 s send each command to its own new owner | 0 | 0 | 5 to 14 | 220 and 240 with version 5, which repeats a pipeline only if its errors are alike |
| Chosen: the same, but first wait for the client to pause, and give all its commands one `MOVED` | 0 | 0 | 0 | 10 for one client of six |

Those failures are ioredis's own refusal of a pipeline whose keys have come to have different owners.

The first half second is exact. A lone read's `MOVED` renews the map, every write runs where it arrives, and the successors wait as in a drain. They are warned first, since a stand-in otherwise waits for nobody.
`MOVED` for a write is only the last resort, because a new write can pass it. That, and a client that is idle, [stay open](bugs/closed-owner-scatters-writes.md).
All of this comes before the ports close, so it keeps no other client out. Other libraries are not waited for, since their pools keep idle connections open.
