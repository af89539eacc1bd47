# Telling a deaf member from a busy one

## The problem

When the primary's region went deaf under a crowd, [reads failed in all regions](bugs/k44-failures-beside-healthy-nodes.md) and [writes came back late](bugs/k33-gaps-under-a-crowd.md), but only on a slow host.
Bursts of a few milliseconds at real-time priority make any host slow. With none, the takeover came after 2.2 and 2.3 s. With 29% of the servers' two processors taken it came after 2.6 to 3.7 s, and no read failed. At 44%, reads failed in every run.

In three of those five runs the takeover came after 5.6 to 5.8 s, which is the whole [wait for a busy member](busy-members.md) and a swap. That wait counts from the member's last frame, and a deaf member keeps sending pings.
So once a member was busy, a deaf one got all 5 s. A proof lasts 5 s too, so every follower then refused reads, and the backlog of writes was nearly twice as long.

## Options

| Option | Verdict |
|---|---|
| A shorter bound on the wait, or not counting frames | A swamped member's answers have been 9 s late while its other frames arrived, and replacing it only added work. Not built. |
| A node that hears nothing stops saying that it is busy | The other's own load starts the same wait, and the node would pass for a calm successor. Not built. |
| **The member says that it hears nothing** | Chosen. Only it knows whether frames arrive and wait, or do not arrive. |

A node that has sent a fellow member eight pings, over at least half a second, and has read no frame from it on any lane, sends `Silence` with each further ping. It counts pings because each takes a step, so a node that was stopped or starved does not say so.
The other then drops the grace, if the silence lasted well past the time when its own ping should have arrived. That time is in the message, so one that waited in a stopped node's socket does not count. The usual patience and slack remain.

## Figures

These are runs of `TestCrowdIsServedWhileThePrimariesRegionIsDeaf` with 44% taken, on a shared machine. The last two before and the last three after alternated on the same processors. Times count from the cut.

| | Before, five runs | After, six runs |
|---|---|---|
| The takeover, s | 3.9, 5.6, 5.8, 5.6, 5.0 | 3.7, 2.9, 2.7, 3.0, 2.7, 2.7 |
| A whole sync set, s | 5.3, 6.7, 6.8, 6.6, 6.2 | 5.1, 4.0, 3.6, 3.9, 3.4, 3.4 |
| Failed reads | 22, 148, 359, 39, 41 | None |
| Writes in time after 10 s, % | 100, 3, 21, 11, 50 | 96, and then 100 five times |

## The cost, and what is left

It takes one new message, from feature level 4. A busy member that hears nothing for about 2 s is now replaced, where a cut of up to 5 s was waited out.

A lone far secondary still waits for its patience, up to 1.5 s of slack, and 1.5 s in which the primary may drop it instead. With two swaps on a busy machine that can reach a proof's 5 s.
In the simulator, with members whose steps take up to 200 ms, a copy's proof had run out 4.9 s after the cut under one seed of 100.
