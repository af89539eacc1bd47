# Even draws from a large collection

**The problem.** A large collection's members lie in the order of their names' hashes, and nothing counts them by range. A draw went to a random hash and took one of the next 16 members.
So a member was as likely as the 16 gaps before it were wide. A scan goes in the same order, and removing its pages [left one gap that gave 16 members half of all draws](bugs/few-members-get-half-of-the-random-draws.md).

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Walk to a random rank | It is exact, but a write could not draw from over 200,000 members. It is used below 128. |
| Keep counts for ranges of hashes, and draw a rank | It is exact, but changes the stored form and every write, and does nothing for stored collections. |
| Scan in another order | It breaks cursors during an upgrade, and `SMEMBERS` gives the same order. |
| Reject by the width of the gaps, with the density that the size implies | After a scan has removed 99%, the rest lie 100 times as densely, and the bias returns. |
| Reject, with a density that each command measures | Chosen. `sampler` in `protocol/command` describes it. |

**Evenness.** The table has the fewest and the most draws of a member, for 500 members with 200 draws each. Fair draws give about 155 to 245.

| The set | Before | Now |
|---|---|---|
| Untouched | 95 to 353 | 157 to 241 |
| Half removed by a scan | 41 to 3,355 | 146 to 243 |
| 99% removed by a scan | 0 to 6,322 | 149 to 239 |
| 90% removed by a scan, and then added to | 6 to 1,521 | 161 to 239 |
| Added to while a scan goes round and removes | 60 to 995 | 126 to 258 |

The draws are not exactly even. The density is measured on 16 members at a point, and where it comes out too low, members with close neighbours lose some draws, as the last row shows.
The first version accepted a measurement that explained 0.7 to 2 times the size, and gave that row 114 to 251. It now asks for 1 to 1.6.

**Scattered pages.** A second check removed all but some pages of a scan. The sampler measured across the gaps, so a window held a whole page, and 237 of 1,000 members got none of 30,000 draws.
It now measures from the first member behind a gap, makes no tries in the gaps that it has found, and leaves out a gap among the 16 members. Without the last, pages of 20 stayed uneven.
With 100 draws for each member, in commands of 25, fair counts are about 65 to 140:

| Members | Pages | Share of the scan that is left | Draws of a member | Visits for each draw |
|---|---|---|---|---|
| 500 | 5 | A tenth | 70 to 128 | 25 |
| 500 | 10 | A hundredth | 72 to 134 | 48 |
| 500 | 50 | A tenth | 11 to 135 | 54 |
| 5,000 | 50 | A hundredth | 65 to 140 | 210 |
| 5,000 | 50 | A tenth | 43 to 142 | 58 |
| 5,000 | 500 | A tenth | 4 to 145 | 64 |

So many pages of about ten are still uneven, since 16 members then span several gaps. Only counts in the stored form would be exact.

**The price,** in three runs through the Redis port of three nodes on three cores, with a set of 200,000:

| | Before | Now |
|---|---|---|
| A pipelined `SRANDMEMBER` | 13 to 15 µs | 33 to 38 µs |
| `SPOP` of 5,000 | 89 to 96 ms | 158 to 221 ms |

A member takes about 12 visits in place of 9, so one write can pop fewer from a very large set.
