# A failover among swamped members took over 10 s

Status: fixed.

The simulator had shown a gap of 11.8 s, with busy members and a deaf primary whose steps took up to 3.5 s. When the survivors were as slow, they did not take over at all.

Several waits added up, or started again.

| Cause | Now |
|---|---|
| A very late step counted as a pause, and restarted every silence. | Only a step four times as late as usual does. |
| A late step also made a node forget its unanswered pings. | That gap is measured without the node's own lateness. |
| A deaf primary's late answer to an old ping renewed its grace. | The wait ends 5 s after the oldest unanswered ping. |
| A secondary asked the other one, and looked for a recruit, only after the grace. | It does both during it. |
| A busy secondary was taken for lost, and left out of the takeover. | It gets the primary's grace. |
| A slow new primary dismissed a prompt recruit for its own delays. | They do not count against the recruit. |
| Every recruit first rejected an append, since it lacked the uncommitted tail. | The tail comes with the invitation. |

A busy member now waits three times the other's longest delay, where it waited four. What is left is about ten steps that must follow each other, so survivors whose own steps take seconds
[still need longer than 10 s](k37-overloaded-members.md).

`TestAFailoverAmongSwampedMembersTakesOneWaitAndAFewSteps` shows it.
