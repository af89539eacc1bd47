# Members that are far short of processor time stop most writes

Status: open.

A crowd test found that five times the usual writes, on members with two cores between them, deposed healthy primaries and stopped most writes. The members spent their time on their clients'
handshakes, and answered each other up to 28 s late. No wait that fits in P5's 10 s covers that. [The journal](../busy-members.md) has the attempts.

A failover also needs about ten steps in a row, so it takes longer than 10 s once the survivors' own steps take seconds. With steps of up to 3.5 s, one seed of 30 had a write gap of 11.8 s. With steps of up to 1.5 s, the longest was 7.9 s.

The cure is to bound the client work that a member takes on, and not to wait longer. Part of that is done: all clients' writes share one place in the line for the protocol's steps, and a node whose step
was a second late lets few clients in. With 10,000 writes a second offered for 30 s on two processors, two later runs confirmed about 2,900 and 1,800 a second, and nearly all of the rest were shed or timed out.
The first still replaced a healthy primary once. The late failover is untouched, since the simulator has no clients' work to bound, and [keeping a member silent](silent-member-excused-again.md) did not cure it.

Since [the line](../the-line.md), roles have changed only in [floods that come straight to a starved primary](../forwarders-window.md#where-the-time-goes). One that comes through forwarders is [cut to what is answered in time](../forwarders-window.md). One that comes straight to the primary is shed too, but most of its answers can still take seconds.

[Credits](../credits.md) have since replaced those throttles, and bound direct writers too. What is left of that part has two measured causes: each client has at least one credit, and each of its writes costs the primary a frame of its own.

A shorter wait for a busy member was tried against the late failover. It does not cure that, and deposes members that are only busy together.

| The longest wait | Seeds of 60 that miss the 10 s | Seeds of 10 that fail `TestMembersThatAreBusyTogetherAllStay` |
|---|---|---|
| 5 s, as it is | 46 | 0 |
| 3 s | 28 | 10 |
| 1 s | 34 | 10 |
| None, since the primary is killed and its connections close | 5 | |

So no wait meets the bound. A successor needs a step to propose, one to take over and one to commit, and three steps of 3.5 s are over 10 s.

A calm recruit used to wait only its slack for a swamped primary, about 2 s, and so deposed one that had just taken over. The second failover then needed the same slow nodes again.
It now waits as long as a busy member would. Of 1,500 runs of `TestAFailoverAmongSwampedMembersTakesOneWaitAndAFewSteps` with steps of 3.5 s, six took longer than its 20 s before, and three still do: seeds 79, 380 and 439 of the deaf primary.
The price is that a swamped primary which really has failed is replaced after up to 5 s.

`TestP5HoldsAmongMembersWhoseStepsTakeSeconds` shows the late failover under 46 seeds of 60, and is expected to fail.
