# Zones

## The problem

A cloud's region is three or so zones, which fail apart and charge for the traffic between them. Cascade knew only regions and hosts. So a primary could share a zone with its near secondary, a cluster in one region could have all three members in one, and most edges of a tree crossed zones.

## A preference, and not a rule

| Option | Verdict |
|---|---|
| A commit needs two zones, as it needs two regions | It would need the same history of needs, waivers and operator's orders as [that rule](enough-disks.md), and would stop writes in more cases. With several regions, the far secondary already covers a zone's loss. Not built. |
| **Seats, ranks and recruits prefer other zones** | Chosen. After a repair, two members can share a zone until the set returns to its plan. |

Contention comes before zones in the choice of a seat, since a starved member slows every write, and a shared zone costs only when it fails.

## The tree

A plain heap of ten followers in three zones has about six edges between zones. Here the first follower of each zone hangs under the head, and feeds its own zone, which makes two. The price is one more hop for most followers of a small region.
Nodes without a zone count as one zone, which gives the old heap, so one piece of code serves both.

## Recruits

The zone without a member is the best place for a recruit, unless it has just been lost. A search pings its first three options, so listing that whole zone first would have cost one more wait. Zones take turns in the list instead.
I had also written a rule not to wait for a silent member's zone, and took it out: the options are pinged from half of the member's patience on, so they are found silent along with it.

## What the loss of a zone showed

`cascade bench --nodes 18 --zones 3 --shards 86 --writes 2000 --fault lose-zone` freezes a member's zone and one of three control members. These runs were on seven processors of a busy machine.

| Build | Write gaps, s |
|---|---|
| Zones only, 12 losses | 0.6 to 1.6 in eight, and 2.4 to 2.6 in four |
| A swap goes on after an election, 15 losses | 0.8 to 1.9 in fourteen, and 2.2 in one |

The two long gaps that were traced had the control leader in the lost zone. The swap waited out the election at a member's roll call, and was then refused because the leader had changed. Its caller had also sent it to the frozen member, and waited for that until its next repeat, 0.45 to 0.9 s later.
The member now calls the roll again.

In the gap of 2.2 s, the sync set was whole after 1.1 s. A client's search tries one way every 1.5 s, and its first can be in the lost zone once the forwarders between have been recruited. In virtual time that case took 2.8 s, and under 1.5 s once another zone came first.

The election itself takes 1 to 2 s, so the target of 2 s has no slack when the leader is lost. A shorter timeout would suit a store in one region, but a member does not know at its start that it is in one.
