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

Twelve nodes ran as processes in three emulated regions, with TLS, on a shared machine. Followers were killed, and a line that never opens took each one's port. These are the longest read gaps of eight clients, in seconds,
from one run before and two after. A real follower that was restarted without its control store held no client, before or after.

| Closed | Before | After | `Locate` within 3 s, before and after |
|---|---|---|---|
| The region's followers | 3.2 to 3.7 | 0.3 to 0.4 | 0.35 s, 0.63 s |
| Every follower | 6.2 to 6.7 | 0.1 to 0.2 | Failed, 0.53 s |
| The region's followers, and the other nodes have just started | 0.3 to 3.5 | 3.4 to 3.6 | Failed, failed |
| Every follower, and the members have just started | 6.2 to 6.9 | 6.3 to 6.5 | Failed, failed |

The first version passed the tests with fakes, and took 6.5 and 9.5 s in the last two rows. A neighbour whose line the client had just left seemed to have had no turn, and took the next one. So a notice now counts as a turn.

The power loss under 2,000 clients is that of [the line](../the-line.md#method). The runs did not alternate, and the host was quieter for the later ones, so they show only that the storm has not come back.

| | Longest write gap, s | Handshakes for each client | Dials for each client |
|---|---|---|---|
| Before | 13.1, 10.5, 13.1, 11.4 | 2.3, 2.0, 2.4, 2.2 | 14, 12, 14, 12 |
| The first version | 11.5, 14.1 | 2.1, 2.5 | 15, 16 |
| After | 9.2, 8.7, 10.6 | 1.9, 1.9, 2.0 | 12, 11, 13 |

At an equal length of the outage, a client makes about two more dials.

## What is left

- Lines that claim to move and never do hold a read for about 3 s in one region, and 4.6 s if every follower has one.
- A node turns away clients that wait elsewhere until 5 s after it has recovered. A read that comes in that time waits 3 or 6 s for its next turn.
- One node stands for all other regions. If the two nearest regions restart together, their clients read from the members until a review finds a follower.
- A write that has no reader to go through still waits 4.5 s before it tries another region.
- The line took away the rule that a client which hears no node at all makes a spare dial only every 6 s. In 30 s, a client with a read and a write now dials silent nodes 75 times in a group of 8,
  and 49 times in one of 24. A client of `3b92399` did so 37 and 27 times. A node that wakes does no work for callers that have gone. `TestARouterThatHearsNoNodeKeepsToItsPace` bounds the pace in a large group.

`TestAReadPassesClosedLinesWithoutWaitingToDial`, `TestAReadComesBackToMembersThatHaveTurnedItAway` and `TestReadsInLinesThatMoveKeepOffTheMembers` show the rule.
