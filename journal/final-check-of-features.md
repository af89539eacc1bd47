# The final check of the new features

Each feature that is new since `3b92399` was timed through each interface, on inputs that no benchmark had used, to look for cliffs.

## Method

`cascade dev --nodes 4` with its 16 shards and gateway, Valkey 9.1 and the driver shared three cores of a very busy machine. Valkey kept nothing on disk, while Cascade fsynced each write on three nodes.
Unless it says otherwise, a figure is from one run, and is the median of up to five calls. Runs of one build differed by up to a factor of two, so only larger gaps mean anything.

The driver was a scratch program. It sent each command to the Go client, the standalone port, the cluster port and the gateway, with new arguments where the command has any, and compared each reply with Valkey's.
Reads were linearizable. Random members were checked for their number, membership and repeats, and popped ones were removed from Valkey. Every subscriber checked each message and its order.
Two **bystanders** on the same interface sent a `GET` and a `SET` every 10 ms.

No server gave a wrong reply. The command line [gave one](bugs/scan-command-ends-early.md).

## Collections

These are milliseconds, with the driver's parsing. "Before" is the range over the four interfaces before the fixes. With 37 members, the reads took 0.1 to 2 ms through every interface, and 0.06 to 0.7 in Valkey.

| Reads in a million members | Valkey | Go | Standalone | Cluster | Gateway | Before |
|---|---|---|---|---|---|---|
| `ZSCORE` | 0.09 | 0.30 | 0.54 | 0.87 | 0.47 | 0.3 to 1.3 |
| 20 from a score deep inside | 0.13 | 0.50 | 0.46 | 0.42 | 0.40 | 0.3 to 0.5 |
| 5,000 from there, backwards | 4.2 | 3.7 | 5.5 | 8.2 | 8.2 | 4 to 12 |
| 20 from the middle rank | 0.27 | 50 | 55 | 70 | 59 | 42 to 87 |
| `ZRANK` in the middle | 0.27 | 176 | 177 | 170 | 153 | 148 to 193 |
| `ZREVRANK` at 10,000 | 0.20 | 4.0 | 5.9 | 6.6 | 4.1 | 5 to 16 |
| `ZCOUNT` of half | 0.23 | 100 | 89 | 93 | 89 | 60 to 101 |
| `ZCOUNT` of nearly all | 0.19 | 2.3 | 2.3 | 2.9 | 2.4 | 169 to 246 |
| `-inf +inf LIMIT` past 950,000 | 0.19 | 7.5 | 8.1 | 6.5 | 5.5 | 138 to 198 |
| `ZRANDMEMBER` of 1,000 | 5.7 | 14 | 15 | 34 | 18 | 18 to 57 |
| `SRANDMEMBER` of 50,000 | 250 | 208 | 198 | 199 | 199 | 590 to 1,340 |
| `SRANDMEMBER` of 70,000 | 302 | 165 | 198 | 193 | 181 | `TOOLARGE` |
| `SINTER` with 50 | 0.18 | 0.83 | 0.68 | 1.3 | 0.74 | 0.8 to 1 |
| `SINTERCARD` with 200,000 | 49 | 191 | 216 | 220 | 209 | 670 to 890 |
| `SDIFF` from 200,000 | 109 | 264 | 258 | 247 | 295 | 730 to 1,250 |
| `ZINTERCARD` with a million | 419 | 518 | 440 | 458 | 512 | 4,500 to 16,300, or `UNAVAILABLE` |
| `SUNION` of 200,000 | 163 | 350 | 261 | 251 | 471 | 860 to 1,190, just after the row above |

| Large values, and writes in 200,000 to 400,000 members | Valkey | Go | Standalone | Cluster | Gateway | Before |
|---|---|---|---|---|---|---|
| `HGET` of 300 kB | 0.34 | 2.0 | 3.6 | 2.1 | 2.5 | 1.5 to 3.5 |
| `HRANDFIELD` of 15, among 300 such fields | 0.31 | 51 | 33 | 38 | 59 | 83 to 129, or `TOOLARGE` |
| `ZPOPMIN` | 0.17 | 3.1 | 1.5 | 2.5 | 3.2 | 0.9 to 2.6 |
| `ZPOPMAX` of 5,000 | 16 | 56 | 24 | 26 | 21 | 11 to 32 |
| A trim of 30,000 | 18 | 239 | 132 | 242 | 173 | 152 to 172 |
| A trim of 10, at rank 120,000 | | `TOOLARGE` | the same | the same | the same | the same |
| `ZRANGESTORE` of 30,000 | 17 | 145 | 106 | 111 | 121 | 103 to 122 |
| `ZINTERSTORE` of 30,000 | 25 | 384 | 486 | 306 | 286 | 286 to 336 |
| `SPOP` of 5,000 | | 177 | 230 | 293 | 293 | 164 to 437 |
| `SPOP` of 15,000, until its `TOOLARGE` | | 1.2 | 1.3 | 36 | 4.8 | 840 to 2,100 |
| The head of a queue of 200, after 400,000 have passed | 0.07 | 0.30 | 0.42 | 0.46 | 0.36 | 0.6 to 0.9 |
| `SRANDMEMBER` of 10, just after all but 200 were popped | 0.32 | 50 | 4.4 | 115 | 41 | 2 to 74 |
| `DEL` | 0.13 | 0.83 | 0.72 | 1.1 | 0.77 | 1.2 to 2.8 |

Sets of a million and a hash of 90 MB were gone within 6 ms of their expiry. Their keys took new members at once, and no bystander waited over 8 ms.

## The fixes, worst gap first

| Change | What it gained |
|---|---|
| `cascade scan` [returns its error](bugs/scan-command-ends-early.md) | It no longer prints a part and exits with 0. |
| [A long query leaves its connection's line](bugs/long-query-holds-up-its-connection.md) | Beside 32 clients that ask a gateway for ranks, a bystander's worst `GET` fell from 1,890 ms to 18. Before, 17 of 45 ranks failed and a bystander's write got `UNKNOWN`. Now none does. |
| Intersections and differences walk both sides in the order of their hashes | They take a third to a tenth of the time, as in the table. |
| [A draw chooses as it walks](bugs/random-members-too-large.md) | It is refused only if its reply is too large. |
| A query draws by a walk from one member in 128, and no longer from one in 16 | A draw of 50,000 fell from 1,150 to 1,640 ms to about 200. |
| A short walk gathers fewer deletes, on which a profile showed `SPOP` spending 59% | Draining 380,000 members by the thousand fell from 63 s to 34. The primary handed over once during the old drain, and in neither of two new ones. |
| A draw that cannot fit its visits is refused at once | It no longer holds the primary for a second first. |
| `ZCOUNT` also counts what it leaves out, and an offset in a whole set is a rank | Nearly all is counted 80 times as fast, and the last pages come 25 times as fast. Other long counts walk up to an eighth more. |
| `cascade scan` reads 64 collections ahead | 20,000 small hashes fell from 20 s to 1.1. |
| `restore --tag` copies and compares without JSON | The plan for 2.6 million members fell from 22 s to 14. Its memory did not change. |

The goroutine for a long query might have slowed those of middling size. So 32 clients asked for 2 s, in three alternating runs of each build. No cost shows above the noise.

| Answers | Go, before | Go, after | Gateway, before | Gateway, after |
|---|---|---|---|---|
| A range of 3,000 | 1,030 to 1,111 | 894 to 1,237 | 840 to 899 | 784 to 1,308 |
| `HGET` of 300 kB | 2,259 to 2,859 | 2,494 to 2,795 | 1,721 to 2,372 | 1,910 to 2,053 |

**A wrong guess** was that writes should prefer walks too. `ZINTERSTORE` gained nothing, and an `SPOP` of 1,000 from a drained set took 490 ms in place of 64, since it passed every deleted row. Only queries prefer them now.

## Notifications, keys and tags

| Milliseconds until the last subscriber has all | Valkey | Go | Standalone | Cluster | Gateway |
|---|---|---|---|---|---|
| One message | 0.26 | 1.6 | 1.6 | 1.8 | 1.2 |
| 20,000 in one channel | 39 | 119 | 110 | 95 | 114 |
| 20,000 in as many channels, of a subscriber's 70,000 | 58 | 223 | 24,100 | 109 | 174 |
| 100 to 2,000 subscribers | 252 | 154 | 310 | 306 | 294 |
| One each to 2,000 subscribers with their own channels | 40 | 67 | 2,100 | 111 | 53 |
| 20 of 900 kB | 22 | 262 | 232 | 226 | 360 |
| One of 900 kB to 300 subscribers | 217 | 65 | 198 | 180 | 174 |

The standalone port keeps a pipeline in order across shards, at a commit for each change of shard. That is its promise, so it stays, and the page on notifications now says so.

| Milliseconds, among 600,000 keys | Valkey | Standalone | Gateway |
|---|---|---|---|
| A whole `SCAN`, with `COUNT 700` | 620 | 1,010 | 1,070 |
| The 60,000 hashes, by `TYPE` | 112 | 117 | 145 |
| One match, with the default `COUNT` | 3,280 | 122 | 115 |
| One tag's 60,000 keys, with `COUNT 100` | 628 | 216 | 228 |
| `DBSIZE` | 0.24 | 45 | 126 |

5,000 tags of a home took 3 to 10 ms through each interface, or 19 to 30 with ids of 250 bytes, and all agreed. `cascade tag` took 30 ms. The cluster had one region, and so a wide home.

## The commands

The large input has 600,000 keys in an RDB file of 170 MB, which Valkey loads in 1.4 s. One of its tags has 2.6 million members. The small one has three keys.
After the restores, a sorted export was the same as that of the moment restored.

| Seconds | Small | Large |
|---|---|---|
| `import --from` a file, with its check | 3.0 | 34 |
| The same from a live server, until it follows | | 44 |
| Its lag at 18,000 writes a second | | 0.1 |
| Its lag after 300,000 members were removed and a hash of 200,000 renamed, and an interrupt | | 14 |
| The archiver's worst lag during the import | | 3.3 |
| `export` | 0.1 | 3.7 |
| `get` of a sorted set of 37, and of a million | 0.03 | 2.9 |
| `restore --at` | 0.8 | 47, in 1.2 GB |
| `restore --tag` of one user | 0.04 | 0.7 |
| The same for 20,000 keys | | 0.9 |
| The same for the tag of 2.6 million members, before its fix | | 44, in 2.5 GB |

## What remains

- A deep rank takes 600 times as long as in Valkey. Mending that takes stored counts, and so a new format.
- A client cannot tell a long query from a slow node, so it may ask further nodes, each of which does all the work.
- A query in a collection that keeps changing is slower. Under a stream of `ZADD`, a count of nine tenths or more of a million took 190 to 470 ms.
- A write of tens of thousands of members holds its primary for up to half a second.
- `restore --tag` holds the tag in memory twice, and reads its whole shard.
