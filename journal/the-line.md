# A line for clients

## The problem

After a power loss, 2,000 clients began 20,000 to 33,000 handshakes where 4,000 would do, and the protocol's steps lost half of their processor time. Two rounds of tuning the clients' backoff
[had failed](bugs/k20-crowd-after-power-loss.md). A profile showed why: a starting node is silent, and a recovering one is silent for 2 s and then refuses. A dead node is silent too, and must
be left quickly. No backoff can serve both.

## Method

24 nodes and five control members run on three one-processor machines, with TLS and six emulated regions. Every process is killed and started again under the load of 2,000 clients.
A result is the longest write gap, and then the seconds until 99% of requests take under a second. Nothing ran on separate machines.

The prototypes had six more processors for the clients, 1,500 writes/s and 5,000 reads/s. The final design had only three, on a busier host, where 600 writes/s and 2,000 reads/s
already took 75 to 95% of the machines. With 24 clients, both rigs gave 6.2/7 or 6.3/7. Differences under 3 s are noise.

## Prototypes

| Change, on `3b92399` | Runs |
|---|---|
| None | 13.1/13, 14.9/20, 20.9/never, 9.4/10, 18.1/never |
| A line with notices, in which a client dials nobody else | 11.9/18 |
| Resumed sessions, with X25519 alone | 11.5/16 |
| The clock's sample starts at the greeting, and only proofs wake stale reads | 14.3/17 |
| Refusals and late answers share packets | 11.9/14 |
| Clients ask fewer questions | 12.7/15. It gained nothing in any mix, delayed news of moves, and was left out. |
| A client writes through its reader | 12.5/16 |
| Clients ration their dials sooner | 17.3/never |
| The line and resumption, with no slower pace while a node recovers | 17.6/20 |
| The first six together | 9.4/10, 8.0/9, 8.7/9 |

No change was enough alone. That prototype believed a notice for 20 s, so a node that restarted while cut off, or a stranger, could hold a client past the 10 s of P5.

## The design

**A notice never stops the search. It makes the search cheap.** A client keeps its place with its reader and its way. Any other dial is a scout, which hangs up when it hears that the node is not serving,
and has then cost an accept and a byte. So no limit on trust is needed: a write that is 4.5 s old tries another region, and 1.5 s later a member, whatever the notices say.

These are the steps on the second rig, each on top of the last.

| Step | Before the fault, busy | Runs | Handshakes for each client |
|---|---|---|---|
| Before | 66 to 88% | 18.4/19, 14.8/14, 17.3/18 | |
| The prototype, for comparison | 66 to 90% | 9.1/9, 13.9/17, 11.8/12 | |
| The line, with a notice each second, and resumption that did not work | 82 to 98% | 23.4/never, 22.0/21, 14.9/16 | |
| [Reads wait without goroutines](waiting-reads.md) | 75 to 87% | 16.8/18, 13.6/14 | 2.8 |
| A notice every 3 s, and fewer scouts | 86 to 95% | 18.8/19, 12.5/14 | 3.5, 2.7 |
| A node that has just recovered turns away those who wait elsewhere, and a slow read in a crowd dials nobody | 87 to 91% | 16.7/18, 16.3/16 | 2.5 |
| Resumption that works, and two packets fewer in each handshake | 82 to 86% | 12.4/12 | 2.0 |
| The same, alternating with the build before, which now gave 25.5/never and 24.6/never | 74 to 88% | 15.7/16, 11.3/11, 9.8/10 | 2.3, 2.1, 1.9 |
| With [one failover for many shards](one-failover.md) | 75 to 90% | 10.7/11, 10.8/11, 9.0/9 | 2.1, 2.3, 2.0 |
| A search's second scout 1.5 s after its first | 77 to 86% | 11.6/12, 9.6/10, 7.8/8 | 2.1, 2.0, 1.9 |

With 10,000 clients, their three processors were full from the fault on, and the load was not served again within 30 s. That run shows little about the nodes.

The host's noise hides most steps' gain in time. The counts and profiles show them:

- A notice each second took 1.2 of the nodes' 11.3 processor-seconds in the six seconds after the restart.
- Scouts that came just after the nodes had opened were let in where there was no line, which means by the members. That was a third of all handshakes.
- I believed that sessions resumed, since the tests said so. A profile showed a signature in nearly every handshake. Go forgets a session when a handshake that offered it fails, and in an outage the first one does.

Without TLS, the hello is sent before the wait. The client's reading of the node's clock would then be as loose as the wait was long, and its reads stale by as much. So the node asks for the hello again.

A check by a model that had not written the line found two ways in which notices still held a client, and both are fixed. They kept it crowded for ever, in which state it fetched no layout from its seeds.
And reads tried every follower, 3 s apart, before a member.

## Since nodes take turns

These runs had six processors for the clients, with nodes that [take turns](full-machines.md), and clients that redial up to 1.5 s apart while no node answers.

| Clients | Writes and reads a second | Before the fault, busy | Runs | Handshakes for each client |
|---|---|---|---|---|
| 2,000 | 1,500 and 5,000 | 76 to 99% | 7.2/8, 10.0/13, 9.6/11, 8.8/11, 10.3/14, 8.5/10, 9.5/12 | |
| 2,000 | 1,000 and 3,000 | 75 to 88% | 8.4/10, 9.5/11, 8.5/10 | 1.9, 2.1, 1.9 |
| 10,000, with four machines and five processors for the clients | 1,000 and 3,000 | 76 to 82% | 20.6/never | 3.0 |

The first writes are confirmed after about 6 s, and the rest is the handshakes and the backlog, on machines with a fifth to spare. With 10,000, the clients' own processors were full from the fault on.
A client now dials about ten times in the first second, half of them to its seeds, and then about once a second.

## On a quieter host

These later runs had three processors for the clients. Most left the machines less busy than the 70 to 85% that the targets ask for, so they do not show that those are met.

| Clients | Writes and reads a second | Before the fault, busy | Runs |
|---|---|---|---|
| 2,000 | 800 and 2,500 | 53 to 74% | 4.6/5, 5.2/7, 4.6/5, 4.6/5, 5.0/6, 5.0/6, 5.0/6, 5.5/7 |
| 2,000 | The same | 72 to 82% | 6.5/7, 6.0/7 |
| 10,000, with a profiler, and before ticket keys were kept | 600 and 2,000 | 73 to 79% | 11.0/16 |
| 10,000 | The same | 48 to 72% | 8.5/15, 9.1/14 |

In the profiled run the takeover came after 4 s, and the machines were then full until the 12th second. TLS handshakes took 25% of the nodes' time, accepting and keeping the line 12%, and the protocol's steps 13%.
Dials took 68% of the clients' time, and their processors were full for the first 7 s. About a fifth of that went to seeds.

Deriving the ticket keys took 0.5 of the handshakes' 6.8 s, so they are now kept for their day. That gain is too small to show in these times, which mostly follow the host.

## Resumed sessions

The prototype's X25519 saved the node 114 more microseconds, and gave up the post-quantum exchange, which stays. `go test ./internal/net/link -bench Handshake -cpu 1` times both ends on one busy processor:

| Caller | New | Resumed |
|---|---|---|
| A client | 2.5, 2.5 ms | 1.8, 1.8 ms |
| A node | 3.4, 3.2 ms | 1.8, 1.7 ms |

Ticket keys are derived from the nodes' issuer, the trusted authorities and the day, so they survive a restart with nothing stored. Whoever has the issuer's key can make tickets, but could already
make certificates. TLS 1.2 gets no ticket, since its tickets would open recorded connections.

## The price, and what is left

- The prototype made no scouts, and was about as fast or a little faster. A recovery now sees about 800 of them a second from 2,000 clients.
- The promise of 10 s is still missed in about half of the runs, on machines that are about 80% busy. The cluster takes 6 to 8 s to recover, and 4,000 handshakes then take about four processor-seconds from machines that have half a processor to spare.
- Behind a region that only sends notices, reads took 4 to 6 s and writes 4.5 to 8 s, where a client of `3b92399` reads within a second. The reads [are now quick](bugs/notices-hold-reads.md), unless the lines claim to move.
- `route` grew by about 60 lines. Its guesses that no node is heard, its longer dials and its handling of refused handshakes are gone, but keeping a place and coming home take more lines than those did.
- A client of this build is less patient with nodes of `3b92399` than their own clients are, so nodes should be upgraded first.
