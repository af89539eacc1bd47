# An independent check of the promises

**Every promise held on 2,017,880 operations through 226 faults.** Of those operations, 1,752,566 succeeded. The rest were refused or given up, many on purpose.
The recorder and the checker lie outside the repository. They use its code to start and harm clusters, and none of `cascade verify`.

## Method

Each of 15 rounds had a new cluster on four cores of one busy machine. It had 9 nodes in one group or 12 in two, three regions with homes, three control members and three gateways.
About 80 clients used the Go client, directly and through gateways, both Redis ports, and the gateways. They chose among 14 tags by a Zipf law, with a burst every seventh second.
Sorted sets had up to 60,000 members.

A write to a shared tag either returns its position or increments a key of its own, whose final version tells whether and where it landed. The checker replays those writes in that order in Valkey 9.1, and compares every reply.
A read without a position must fit a state that its age, its session and its pipeline allow. Ten more clients had keys to themselves, so their commands must read like one program.

| Promise | How it was checked |
|---|---|
| An acknowledged write is saved. | It is found at its position, and every copy ends with the replay's data. |
| A refused write never lands. | Its key is absent. |
| A write applies once, and a repeat gets the first outcome. | Its key holds 1. Request ids are repeated on other servers. A shared counter gives no sum twice. |
| A copy shows a gap-free prefix of the committed log. | A read equals the replay at its position. |
| A session's reads never go backwards. | Positions are compared within sessions, nodes and gateways, and across tokens and new connections. |
| No read is older than 5 s or its own bound, and age 0 is linearizable. | It reflects all that was acknowledged that long before. Each node is also asked for its own copy throughout. |
| Two primaries never both take writes. | No position is given twice, and their order agrees with real time. |
| Writes stop for at most 10 s. | A client writes to each shard ten times a second. |
| Transactions and collections answer as in Redis. | Their replies are Valkey's, ranks and trims included. |
| `WATCH` and `IfVersion` guard a write. | The key held what was watched when the write ran. |
| A pipeline runs in order, with no hole. | Its positions rise, and what landed is its beginning. |
| A write that was given up at a gateway, or got `UNKNOWN`, lands before later ones. | Their positions are compared. |
| A linearizable `MGET` shows one moment. | The times in which its values can have held overlap. |
| A key lives until its time, and no longer. | Reads are compared with its lifetime, within 50 ms. |
| A scan gives every lasting key or member once. | `SCAN` and `SSCAN` list what is only ever added. |
| A subscriber gets each message once and in order, and can read its writes. | Its messages are a run of the log that starts in time. |
| A feed has no gap or repeat. | It equals the log, and so does a sorted set that is kept from its changes alone. |
| A region and an id always give the same tag. | Tags are compared through pointed homes, a lost control store and restores. |
| A backup restores a prefix with every earlier write. | It is taken during the faults, and restored into a cluster of another shape while a node is emptied. Most commands are killed and resumed. |
| An archive restores the prefix of its moment. | The same, within 50 ms, and for single tags in the live cluster. The archiver is killed now and then. |
| A good command gets only the documented errors. | Each error's first word is looked up. |

There were 33 kinds of fault. Nodes were killed, stopped, paused, cut off in one direction or both, slowed, and given wrong or stopped clocks. They came back with empty or old disks, also two members at once.
A region was cut off or emptied, and every process was killed. Control members were killed, paused, cut from the nodes, emptied and put back, and the store was lost. Gateways were killed, stopped, paused and cut from their region's nodes.
Failovers met drains, merging groups and pointed homes. In 46 faults, further short pauses and cuts ran at the same time.

## Runs

| Build | Seed | Seconds of faults | Operations | Faults | Longest judged gap in writes |
|---|---|---|---|---|---|
| `7e99e202` | 219994308 | 30 | 37,976 | 6 | 1.5 s |
| | 2906257450 | 300 | 567,892 | 54 | 4.5 s |
| | 4237170402 | 200 | 282,011 | 30 | **9.0 s** |
| | The same, with only cuts of regions | 100 | 75,280 | 19 | 5.8 s |
| `7d9e1c43` | 2627756222 | 500 | 751,380 | 75 | 3.4 s |
| `a20f4292` | 1124817344 | 160 | 193,114 | 26 | 3.0 s |
| | 1452057459 | 100 | 110,227 | 16 | 4.7 s |

The workload grew from run to run, and only the last had all of it.

## Whether the checker can fail

Each run falsifies its own record in 32 ways, one at a time, and the check in question must object. They include a lost write, a rank that is off by one, two swapped messages and a hole in a backup.
The last two runs caught all 32. Twice a falsehood was planted where that check does not apply, such as in the expiry of an unconfirmed key, and the planting was corrected.

| A build with a planted bug | Result |
|---|---|
| It commits without its secondaries, and ignores the age of a quick read. | Fifteen checks failed, 2,647 times. |
| Its treap does not relabel an element that returns. | **It passed at first.** Those labels matter to a scan that meets over 256 deleted rows, and the workload hardly ever put a member back among so many. With that step added, 34 replies were wrong. `TestMatchesModel` catches it too. |

## What was found

- [A new subscriber could miss a message without having to read its writes](bugs/subscriber-joins-within-an-answer.md). That was found by reading, and is fixed.
- [`cascade verify` misjudged unfinished recordings](bugs/cut-recording-lacks-open-writes.md). That is fixed.
- One cut of a region stopped a client's writes to a shard for 9.0 s. Its logs were not kept, and 19 more cuts did not repeat it, so its cause is unknown.
- Two transactions that walked to ranks in a set of about 60,000 got `TOOLARGE`. A search for a rank goes both ways, so it uses up the 100,000 visits about twice as fast as its distance suggests. The checker now allows that error there.
- A restored key gave `WRONGTYPE`, which ended one round before its restores were judged. A broken pipeline had kept its `SET` and not its `DEL`, as it may. Valkey now judges that reply.

## What was not covered

- There were no separate machines, real losses of power, full or damaged disks, TLS, RESP3, stock Redis clients, buckets, imports or upgrades.
- The load was about 1,500 operations a second, and there was no crowd.
- Control members were not cut from each other, except by a pause. Nothing checked that a timed-out Go write never starts later.
- The 10 s count only from a fault's end if faults overlapped, if every member or the control store was away, or if a region's nodes were cut from their clients.
- Nothing checked where a home's primaries are, the archive's lag of 10 s, its gaps and retention, `DBSIZE`, or sharded channels.

## After the last fix

The check was repeated on `f2ace36a`, from seed 2930841230. Every promise held on 267,654 operations, through 38 faults, and the longest judged write gap was 3.2 s.
Old folders, old backups and the rolling upgrade passed again on that build.
