# Members that are busy, together or alone

All three members of a cluster on two cores were stopped for 7 s under 300 clients. A few seconds after they resumed, a secondary took over.
A trace showed answers to pings 1 to 9 s late, while other frames from the same node still arrived.
The accuser's own steps were only about 150 ms late, so its [slack](suspicion.md#starved-machines) was 0.7 s. In another run the far secondary was evicted as slow.

## Waiting for a busy member

| Option | Verdict |
|---|---|
| A higher bound on slack | Slack needs three delays, and the first one already deposes. Not built. |
| Count any frame as an answer | A deaf primary sends frames too, and would stay. Kept only for members that are known to be busy, and for at most 5 s, [unless they say that they hear nothing](deaf-or-busy.md). |
| After its own stop, a member waits as long again | Chosen, up to 5 s. |
| A busy member waits four times the other's last delay | Chosen. A member that is as far behind would do no better. |

My first version gave the longer wait to any member that had been heard since the stop. A far secondary then woke, read the frames that a dead primary had left
in its sockets, and waited 5 s for it. It now takes an answer to a ping sent after the stop.

It also forgot a delay after 3 s without another, which happened during the very wait that the delay should have lengthened. And it took any two busy
members for equals, so the one starved machine among mildly busy ones was never evicted. They must now be within a factor of four.

A node's own lateness does not show all load. Any step runs the timers, so a node that never rests is never late. It therefore also counts
as busy when both other members seem late to it, unless both are busy and [a follower answers on time](bugs/two-starved-members.md).

In three runs since, no sync set changed. I had expected that to shorten the outage, but the longest write gaps were 8, 14 and 12 s, against 10 and 18 s before.
The members spend that time on their clients, takeover or not.

Five times the writes on those two cores is far more than they can do. Clients then opened 7,000 connections, the members spent their time on handshakes,
and answers came up to 28 s late. With every wait bounded at 5 s there were one and two takeovers in two runs. So a member that was
200 ms behind itself was given no such bound (a0f65c4). The price was that a primary which stopped on such a machine might be replaced after more than 10 s.

That did not cure it. Each of three later runs still had one takeover, over 25 s after the burst began, when most writes had
been failing for over 10 s. Traces of two showed the accuser's own steps 110 to 350 ms late, and the primary's answers 9 to 18 s late. The client work that a member takes on has to be bounded instead.
Since the unbounded wait broke P5 and bought nothing, every wait is bounded at 5 s again.

## Handing over

A capped machine and a burst of requests look alike from inside, and a burst would follow the shards.

| Option | Verdict |
|---|---|
| Hand over at once if the rate of writes has not risen | An overloaded primary sees fewer writes, since clients hold them back. Not built. |
| Wait 40 s, which outlasts a burst of 30 s | Chosen. A primary that is too slow to prove freshness is still replaced within seconds. |

A successor of a busy primary hands over only after it has been calm for 40 s itself. So load that follows the shards moves them once, and the plan moves them back once.

In a real cluster of 6 nodes at 2,000 writes/s, the primary was stopped for 80 ms of every 100. Write p99 rose from 20 ms to 160 to 290 ms. It handed all 86 shards over
41 s later, and was evicted as slow after 13 s more. Write p99 was then 84 and 24 ms in the next two spans of 5 s. No request failed.

## The throttle

Followers look late after any stall of the primary's proofs, and the throttle then shed the writes that had waited. It had three excuses: a takeover,
its first commit and an eviction. One rule replaces them: the count is ignored until 2 s after the primary's own proof was last 0.7 s old.

## Waits that added up

The bound of 5 s had no test. In a story with swamped members and a deaf primary, one secondary waited its 5.6 s, and then 3 s more for the other to agree.
Writes stopped for 10.0 s in 2 seeds of 30. A smaller bound would bring back takeovers under load, so it was not tried. Instead a secondary stops waiting for the
other once the primary has been silent for longer than the primary would wait for it. The longest gap of those seeds is now 7.9 s.

With a primary whose every step takes up to 3.5 s, one seed of 30 still had a gap of 11.8 s, against 12.3 s before. Its cause was not traced.
