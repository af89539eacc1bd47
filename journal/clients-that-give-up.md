# A port that does not collapse under clients that give up

## The problem

Five nodes and a gateway shared one processor. 5,000 Redis clients each sent one `SET` after another, gave up after 250 ms, and connected again. The gateway fell from about 10,000 answers a second to none, and stayed there for as long as the crowd did.
So did a node's Redis port. 2,000 clients were enough, and under TLS a gateway fell to a fifth with 250.

We first suspected the limit on connections and the code that judges hang-ups. Neither was the cause: the collapse was the same with the limit raised, and judging took about 6% of the profile.

The profile had 31% in accepting, 14% in closing, 15% in replies that nobody read, and 4% in writes. The server accepted 7,500 connections a second from a kernel's queue of 4,096, so each had waited 550 ms, and **every client had left before it was accepted.**
Each then came back, which kept the queue full. Under TLS the queue for handshakes did the same, and spent its turns on clients that had gone.

| On that processor | Costs about |
|---|---|
| A `SET` through the gateway, with the nodes' work | 100 µs |
| The read and the write of any reply, also a refusal | 25 µs |
| A connection that is accepted, served once and closed | 110 µs |
| A connection that the kernel ignores | Nothing |

## The options

The plan was to refuse at once with `OVERLOADED` what could not finish in time. The table above says why that cannot work here. Refusing 5,000 clients every 150 ms takes the whole processor, and a refused client comes back sooner than one that has timed out.
The server also cannot know what is in time: 4,000 clients with a timeout of 5 s are all served, though each request takes about 250 ms.

Each row is one run of 8 s with 5,000 clients, and the gateway on a processor of its own. The machine was shared, and its speed varied by half, so each is a share of what 500 clients got just before.

| Option | Answers in time | Also |
|---|---|---|
| A short queue in the kernel, and dropping dead connections unread | 10% | So many got in that all timed out. |
| The connections in hand go first, with the kernel's long queue | 42% | Nearly every new client had left by its turn. |
| The same, and new clients get `OVERLOADED` at once, but for 250 a second | 36% | Most refusals came after their client had left. |
| The short queue, and one turn of the scheduler after each new connection | 58% | 1,700 timeouts a second, in waves |
| **The same, and each gap is at least 7/8 of the last** | 62% and 111% | 120 to 240 timeouts a second |
| The same with 15/16 | 80% | With clients that pause, it left the server partly idle: 54%, against 95%. |
| 7/8, and `OVERLOADED` for a write that has waited 40 ms | 83% | No gain, and it refused 5% of a patient client's writes. |

The waves came from moments in which all clients waited for a commit. The server was idle then, and let in 300 more at once. Our wrong guess was that each timeout should cost the port further turns. That changed nothing, since turns are free in just those moments.
Waiting for the queue of ready connections, and not only for the scheduler, gained nothing either.

Three details came from later runs:

- A connection that has hung up takes no turn. With timeouts of 80 ms the dead ones pass for scripts, and draining them by turns stopped all work for a second more.
- The queue doubles every 50 ms, and does not grow with each connection. Clients that the kernel has ignored try again together after a second, and must find room.
- A gateway's writes wait for the connections in the kernel's queue, in case one has hung up. On a crowded port they pass them at once, as they otherwise do after 100 ms.

## The rule

A port is crowded once over 32 connections a second are turned away, or get a reply after their client has left. It stays so for a second after that, or after a connection has waited over 50 ms in the kernel.
While it is crowded, such a wait cuts the kernel's queue to 8, each new connection waits for the work in hand, and one whose client has timed out is closed unread. A patient crowd never sets it off, and an idle server is never slowed.

Old and new ran alternately, three times each, with the data in memory: `go test -tags faults ./internal/lab/strain -v -run Impatient -impatient 5000 -cpus 0`, and the clients on three other processors. The figures are answers a second, from the third second to the tenth.

| | Before, 250 clients | Before, 5,000 | After, 250 | After, 5,000 |
|---|---|---|---|---|
| Gateway | 8,289; 9,961; 9,120 | 0; 0; 0 | 11,163; 10,460; 11,149 | 10,478; 8,427; 8,833 |
| Follower | 12,878; 12,607; 10,288 | 86; 0; 946 | 10,991; 11,642; 10,695 | 11,128; 13,747; 12,254 |
| Gateway, TLS | 1,494; 1,842; 1,542 | 0; 0; 0 | 7,002; 7,941; 5,521 | 7,710; 6,395; 6,567 |
| Follower, TLS | 6,028; 4,041; 6,375 | 0; 0; 0 | 9,303; 12,007; 11,446 | 9,286; 8,212; 6,233 |

Under TLS the rate climbs for some seconds, since clients get in at 250 a second at most.

With the servers on two processors, the old gateway kept 42% of its rate under 5,000 clients, and the new one 75% and 108%. Under 8,000 the old one kept 26% and 31%, and the new one 13 to 52% in four runs.
Those last runs show little, since the clients' own two processors were full, and whole waves of them timed out when they stalled. But the profile then had 9% in each write's walk over all connections that have hung up, which is left to shorten.

## What it costs

- **The clients that are kept out get no `OVERLOADED`.** Their connecting times out. A patient newcomer, such as a gateway's Go client, fares no better than the crowd: about one attempt in a few hundred gets in while the server is full. Before, it got in after a wait, and was served.
- The first second of a sudden crowd is still lost, since the port waits for evidence.
- The node's port for cluster clients [is not covered](bugs/impatient-crowd-fills-the-cluster-port.md).

A waiting room in the server would let a patient newcomer outlast the crowd. It was not built, since each arrival would cost about 25 µs, and 20,000 a second would take half of the processor.

`TestUsefulWorkDoesNotFallAsImpatientClientsAreAdded` runs the port against a model of these costs in virtual time. It fails without the short queue, and without the turns. `TestAPortKeepsOutACrowdThatGivesUpAndThenOpensAgain` shows that real ports have the rule.
