# Notices held reads for seconds while other nodes were healthy

Status: fixed.

With [the line](../the-line.md), a client whose region's followers had all restarted read nothing for 4 to 6 s. A client of `3b92399` took about 1 s. When only the members were healthy,
the gap was up to 9.5 s against 3 s, and `Locate` failed with a deadline of 3 s.

A second notice puts a client in a crowd, where it makes one spare dial every 3 s. That pace is there to save handshakes. But the way to a healthy node was up to three dials long, and a dial
that a starting node turns away costs no handshake.

## The rule

A read whose reader is in a closed line gets one dial at once for each kind of node: a neighbour, another region, a member. The member's waits until no follower may still answer.
Later dials keep the old pace. The allowance is for each place in line, and needs no timer: a kind has had its dial if any of its nodes was tried since the reader's first notice.

| Option | Result |
|---|---|
| No pace for dials at all | 2,513 dials from 40 clients in 5.5 s, against about 200. The rule above makes about 290. |
| A free dial for each node, or for each region | Not built. With 24 nodes that is up to 23 more dials for each client, and with six regions 7, just when the nodes are starting. |
| All three kinds take turns after the first round | Members that had turned a client away and then recovered served it after 9.9 s. Without the neighbours it is 6.3 s. |
| The same allowance in a line that moves | Not built. When a whole crowd connects at once, only the members have no line, and they would get it. Such a read gets its allowance after 4.5 s. |

## Measured

REAL

RIG

## What is left

- Lines that claim to move and never do hold a read for about 3 s in one region, and 4.6 s if every follower has one.
- One node stands for all other regions. If the two nearest regions restart together, their clients read from the members until a review finds a follower.
- A write that has no reader to go through still waits 4.5 s before it tries another region.
- The line took away the rule that a client which hears no node at all makes a spare dial only every 6 s. In 30 s, a client with a read and a write now dials silent nodes 75 times in a group of 8,
  and 49 times in one of 24. A client of `3b92399` did so 37 and 27 times. A node that wakes does no work for callers that have gone. `TestARouterThatHearsNoNodeKeepsToItsPace` bounds the pace in a large group.

`TestAReadPassesClosedLinesWithoutWaitingToDial`, `TestAReadComesBackToMembersThatHaveTurnedItAway` and `TestReadsInLinesThatMoveKeepOffTheMembers` show the rule.
