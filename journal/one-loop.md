# One loop for clients' connections

## The problem

Each connection had a goroutine that waited in a read. That had two costs. 15,000 idle ones under TLS took [519 MiB of a node of 256](bugs/k23-overhead-of-crowds.md).
And a thin Redis read took 3.1 times Valkey's processor time: 31% for its ping (R6), 26% for the runtime's monitor, which `net.Conn` wakes, 16% for the reply, 13% for sleeping and 2% for the lookup.

## The floor

A server in Go that looks nothing up was timed beside Valkey 9.1, on one core of a contended virtual machine. Thin is 1,000 connections with 5,000 requests a second. Figures are microseconds a request.

| Loop | Thin | With TLS | Thin, 40,000 a second | Pipelined |
|---|---|---|---|---|
| Valkey | 32 | | 17 | 1.07 |
| `net.Conn` | 47 | 53 | 18 | 0.31 |
| The runtime's poller, with raw system calls | 25 | | 15 | 0.26 |
| epoll | 26 | 31 | 12 | 0.25 |
| io_uring | 21 | 32 | 12 | 0.21 |
| epoll, read once a millisecond | 21 | 28 | 10 | |
| UDP in batches, once a millisecond | 17 | | 8 | |

So while a packet holds one read, nothing over TCP gets below 0.65 of Valkey. io_uring does not beat epoll with a tick.

## Options

| Design | Outcome |
|---|---|
| Raw system calls alone | A thin quick `GET` fell from 115 to 89 µs. It saves no memory. |
| A loop reads for each connection, pings, and then wakes that connection's goroutine | 115 to 47 µs in a prototype without TLS. It keeps every stack and buffer, and has to move a batch's arrival back to the loop's read, on which R3 and R6 rest. |
| The loop itself serves the requests | A cache miss, a slow client or any wait would stall all others, so every command would need a second form that cannot block. Not built. |
| Keep the socket in the runtime's poller too | The runtime wakes for every packet, whether or not anybody waits. Not built. |
| A new goroutine for each request | Each would grow a new stack. Not built. |
| **Park idle connections, and queue the ready ones for workers** | Chosen. |

While a job waits in the queue, one worker is always on its way there. Jobs that do not block therefore run one after another on one stack, and one that blocks is simply left behind with its goroutine.
So the code that serves a connection is the same as before, and still may block anywhere. Where there is no loop, as on macOS or an emulated long link, `Park` says no and the same code waits in its read.

A turn shares one ping without any change to arrivals: the first read that needs a ping puts the request at the end of the queue. If that has brought nothing in 6 ms, the next read asks at once.

Only a thin connection waits for the tick, and only while such connections bring 2,000 requests a second. They are in an epoll set of their own. The prototype had one set, in which a caller who waits
for each answer would have been held to a thousand requests a second by other people's crowd.

## What each part gains

`peers --case costs`, on four cores of a machine with a load average of 60 to 160. Each figure is the median of three paired runs of a second, as a multiple of Valkey's time. Compare only within a row.

| Read | Before | After | Change |
|---|---|---|---|
| Thin quick `GET` | 3.35 | 1.67 | The loop, with raw system calls and the tick |
| Thin Go | 1.75 | 1.41 | The same |
| One caller's quick `GET` | 4.62 | 3.51 | The same. Its median stayed at 0.2 ms. |
| One caller's Go read | 1.47 | 1.38 | The same. Its median stayed at 0.09 ms. |
| Pipelined quick `GET` | 3.62 | 2.53 | The loop, and a timer only for a write that waits. These were not measured apart. |
| Pipelined quick `GET` | 2.53 | 2.53 | One ping and one pull for a turn. Such reads shared pings already. It was not measured alone for thin ones. |

| Tick | None | 0.5 ms | 1 ms |
|---|---|---|---|
| Thin quick `GET` | 1.66 | 1.54 | 1.27 |
| The other nodes, in µs for each | 53 | 45 | 36 |
| Thin Go | 1.37 | 1.26 | 1.10 |
| Its median, in ms | 0.52 | 1.10 | 1.14 |

**A node's Go clients get no tick.** In the quietest pair of runs it took their p99 from 0.78 to 1.47 ms, and it would hold their writes too. Reads were not to get slower, so a fifth of their cost stays.
The commit "Park idle client connections without a goroutine or buffers" has the tick for all, and "poll: make only Redis clients wait for a tick" takes it back.

## Memory

An idle Redis connection under TLS now keeps about 8.5 KiB alive. Of that, 6 is inside `crypto/tls`: 3.4 of buffers from the handshake, 1.7 of keys and 0.9 of state. Cascade's own state is 1.4.
Only a record layer of our own could free those buffers, and a few KiB are not worth that. With the collector's room, 15,000 connections to all three ports took 12 KiB each.

## What went wrong

- With a timer only for writes that wait, a write that stalled twice started a second reader of the input, and commands were scrambled. `TestPipelineLargerThanTheSockets` caught it before it was merged.
- A frame that exactly filled its buffer under TLS kept its goroutine, since nothing showed that TLS held no more. The connection now asks.

## The price

A thin Redis read in a dense crowd waits 0.5 ms more at the median. On a busy machine its p99 fell, since the node does half the work. On a quiet one it can be expected to rise by up to the tick, which was not measured.
An event for bytes that were read already can resume a connection in vain, which then keeps a goroutine until its next request. Forwarders' links, bundles and a gateway's Go clients are not parked.
