# One budget for each request

**The problem.** A command was limited by the members that it visited and the bytes that it returned. Both were stand-ins. A tester found single visits that took seconds, and replies of 2.5 MB that kept 500 MB alive.

**The rule.** `collection.Budget` has a request's visits and bytes, and its caller sets them: a write, a read's first try and a read in its place each have their own. Work that the request's size does not bound is charged in visits.
A member is charged before it is kept, and is kept in a form that takes about that much.

| Work | Measured | Charge |
|---|---|---|
| A step of matching | 3 ns | 1 visit for 256 |
| Parsing 5e-324, or 1e309 | 18 to 32 µs, against 43 ns for 1.5 | 4 visits |
| Parsing or printing 4,900 digits | 80 to 140 µs | 1 visit for 32 digits |
| Printing 1e-4900 with 17 decimals | 3.5 ms | None. It is known to be 0. |

A write's visit takes up to 5 µs. Each charge is rounded down, so usual patterns and numbers cost nothing, and the limits in the manual stand.

| Option | Verdict |
|---|---|
| Refuse a pattern of over 1 KiB | 1 KiB against 100,000 names of 1 KiB is still minutes, and with a charge no limit on length is needed. Not built. |
| Charge the 48 bytes of each member in a list of slices | 4 MiB of short members is promised, and would have been refused. A list of offsets into one buffer takes 6 bytes for each. |
| Copy members only in the commands that filter | That left three ways to keep a member, one of them wrong. |
| End every query after 5 s | A read within the limits could then never succeed on a slow device. Only the wait for a place has a deadline. |

## Long queries

A query says `Working` after its first 4,096 visits, and after each further 65,536, which take about 50 ms. A gateway passes that on. Each word is also the moment at which a Redis port asks the kernel whether its client is still there, so no timer is needed.
A router that hears one withdraws the query from the nodes that have not begun, and hedges only after 250 ms without a word. With two nodes at work, or a gateway, that is 1.5 s. It also withdraws a query that has ended in any way.

| Option | Verdict |
|---|---|
| Take a node for busy if it answers other requests | Built first. A router with no other traffic went on to every copy, and two always did the whole work. |
| Ping a node that is late | A node with a hung disk answers pings. Not built. |
| Say `Working` by the clock | A copy that is a hundred times slower than the others would keep the query. By visits, one that is five times slower gets a stand-in. |
| Withdraw from all but the last node to speak | Two starved nodes could take the query from each other for ever. Not built. |
