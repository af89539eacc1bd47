# Forwarders under faults

Writes go through a follower in the client's region. Random faults under load passed with that, and three defects hid behind those passes.

## No cut reached a forwarder

A forwarder dials a primary as a client, and the rules that cut two nodes apart spared clients. So an isolated follower still delivered writes.
Its greeting now names it, and both ends apply the rules. The `forwarder` scenario aims at it.

## One shard was stuck for good

A client left a forwarder only if that delivered nothing at all. One that had lost a single primary kept delivering to the others. A caller with a
timeout under 3 s never saw a write handed back, so it never wrote to that shard again.

Moving the whole group would let one broken shard move every client. So each shard remembers the way that last delivered, and one write in 10 s tries the
group's way again. Simply going back after 10 s would have stalled the shard for 3 s each time. Neither of those two was built.

## A lap too many

The old primary and all followers were cut off from the two secondaries and the control store, and the client could reach everyone. A write spent 3 s on each of
two forwarders, was refused by the old primary, and asked a secondary. It then began again with the forwarders, which never hear of the new primary.
It now waits up to a second for that answer, and goes directly.

| Time to the first write | Before | After |
|---|---|---|
| Go client, one region | 12.6 and 12.8 s | 6.4 s twice |
| Go client, 70 to 140 ms between regions | 13.1 s | 7.1 s |
| Redis client, one region | 12.2 and 12.3 s | 8.2 s twice |
| Redis client, 70 to 140 ms between regions | 12.6 s | 8.7 s |

The margin to 10 s is small. A shorter `forwardFor` would widen it, and would send more clients round during an ordinary failover. That was not measured.

## One shard found the way, and the others did not

That table wrote to one shard. Once only one write a second tried another way, four shards at once took up to 12.7 s, and 18.7 s between regions. The other writes sat out
the forwarder again, and the old primary's refusal then sent the group back to it. These steps were measured in turn, with 70 to 140 ms between regions:

| Step | Longest gap |
|---|---|
| Held writes follow the scout, and a refusal leaves the group direct | 12.3 s, since the search asked nodes that were cut off |
| The search asks the member that answered the scout | 9.7 s |
| Any held write may scout at 6 s | 13.3 s, since a write about to time out used up the turn |
| Only one with 1.5 s left may, and writes on the second forwarder follow too | 7.8 s |

With 140 to 220 ms and a timeout of 1 s, seven clients of eight still took over 10 s, up to 16 s, because the search outlasted each scout. The shard's next write now goes on from
that search, and one of ten did, at 10.4 s. What these steps cost a crowd of thousands after a stall was not measured.
