# A slow secondary stayed while other disks hiccuped

Status: fixed.

**Found by** the scenario `slow-secondary`, which failed three times on a disk that other work kept busy. The member was still in the set after 9 s.
Those runs were not traced. The simulator showed four ways to miss the promised 3 s.

| Cause | Seeds of 30 that missed | Fix |
|---|---|---|
| One slow fsync on another member started the count of 1.2 s again. | 30 | It only halts the count, while the slow member's delay stays over 60 ms. After 2.4 s of such excuses the count starts again, so a member must stand out for a third of the time. |
| A few late pings made the member count as starved for seconds, which takes eight times as long. | 20 | A member that has answered rounds on time all through a delay of over 100 ms is not starved. A round needs no fsync. |
| Two members that were about equally busy never blamed each other. | 1 of 100, after the other fixes | The same test tells a slow disk from shared load. |
| Only ticks with a write in flight counted. At a write every 400 ms, that was half of them. | 6 | The pause after a write counts for as long as that write waited, up to 250 ms. |

**Not built.** Counting every pause would evict a member for one slow fsync. A count that leaks at a fixed rate either loses what it gains between hiccups, or adds up the moments in which overload hits one member hardest.

**Cost.** With rare writes, three or four slow fsyncs in a row now evict a member, where it took six. If the other disks are slow for over two thirds of the time, the slowest member still stays, as overload requires.

**Tests.** `internal/lab/sim/slow_member_test.go`, and `TestShardsThatRestBetweenWritesLeaveASlowSecondary`.
