# Members that are far short of processor time stop most writes

Status: open.

A crowd test found that five times the usual writes, on members with two cores between them, deposed healthy primaries and stopped most writes. The members spent their time on their clients'
handshakes, and answered each other up to 28 s late. No wait that fits in P5's 10 s covers that. [The journal](../busy-members.md) has the attempts.

A failover also needs about ten steps in a row, so it takes longer than 10 s once the survivors' own steps take seconds. With steps of up to 3.5 s, one seed of 30 had a write gap of 11.8 s. With steps of up to 1.5 s, the longest was 7.9 s.

The cure is to bound the client work that a member takes on, and not to wait longer. Part of that is done: all clients' writes share one place in the line for the protocol's steps, and a node whose step
was a second late lets few clients in. With 10,000 writes a second offered for 30 s on two processors, two later runs confirmed about 2,900 and 1,800 a second, and nearly all of the rest were shed or timed out.
The first still replaced a healthy primary once. The late failover is untouched, since the simulator has no clients' work to bound, and [keeping a member silent](silent-member-excused-again.md) did not cure it.

Since [the line](../the-line.md), roles have changed only in [floods that come straight to a starved primary](../forwarders-window.md#where-the-time-goes). One that comes through forwarders is [cut to what is answered in time](../forwarders-window.md). One that comes straight to the primary is shed too, but most of its answers can still take seconds.

`TestP5HoldsAmongMembersWhoseStepsTakeSeconds` shows the late failover under 47 seeds of 60, and is expected to fail.
