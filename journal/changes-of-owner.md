# Keeping a key's writes in order when its owner changes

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
