# Long links: stripes and copies

## Problem

A lost packet holds a TCP stream for about a round trip. The Live lane sends 1,000 packets a second,
so at 0.1% loss and 215 ms it loses one a second, and 20% of its frames were over 10 ms late. The targets
are an excess lag p99 of 50 ms, and a write p99 within 10 ms of the round trip to the far secondary.

## Options

A lane is `stripes x copies` connections. Frames take turns among the stripes and go out on each
connection of their stripe. The receiver keeps the first copy and restores the order.

Each cell is p50 / p99 / p99.9 in ms beyond the one-way delay. Delay and loss are **emulated** by
`internal/net/wan`, with 2 ms of jitter. One run a cell, on a shared 32-vCPU VM: 10 s without loss, 90 s at
0.1%, 30 s at 1%. A 90 s run holds only a handful of double losses, so its p99.9 is rough. The last column
ran later on a quieter machine, which is worth up to 5 ms in the tails (compare the 0% rows).

    go test ./internal/net/link -run '^$' -bench 'LongLink/5000B/250Hz/215ms/0.1pct' -benchtime 90x

| Frames | RTT ms | Loss | 1x1 | 8x1 | 4x2 | 8x2 | 4x3 | 6x3, large frames twice |
|---|---|---|---|---|---|---|---|---|
| 5 KB at 250/s | 62 | 0% | 1 / 3 / 5 | 1 / 3 / 6 | 1 / 3 / 5 | 1 / 3 / 4 | 1 / 3 / 6 | 1 / 2 / 2 |
| 5 KB at 250/s | 62 | 0.1% | 1 / 56 / 64 | 1 / 56 / 64 | 1 / 6 / 16 | 1 / 5 / 16 | 1 / 5 / 12 | 1 / 2 / 7 |
| 5 KB at 250/s | 62 | 1% | 2 / 64 / 96 | 2 / 68 / 122 | 1 / 44 / 63 | 1 / 43 / 63 | 1 / 7 / 43 | 1 / 38 / 63 |
| 5 KB at 250/s | 215 | 0% | 1 / 3 / 6 | 1 / 3 / 7 | 1 / 3 / 5 | 1 / 2 / 5 | 1 / 3 / 6 | 1 / 2 / 2 |
| 5 KB at 250/s | 215 | 0.1% | 1 / 209 / 217 | 1 / 211 / 344 | 1 / 28 / 160 | 1 / 13 / 156 | 1 / 5 / 12 | 1 / 2 / 125 |
| 5 KB at 250/s | 215 | 1% | 145 / 335 / 424 | 149 / 334 / 424 | 11 / 197 / 216 | 2 / 192 / 216 | 1 / 173 / 199 | 2 / 193 / 216 |
| 300 B at 4,000/s | 62 | 0% | 1 / 3 / 6 | 1 / 4 / 7 | 1 / 3 / 6 | 1 / 4 / 7 | 1 / 3 / 7 | 1 / 2 / 2 |
| 300 B at 4,000/s | 62 | 0.1% | 1 / 58 / 63 | 2 / 61 / 64 | 1 / 15 / 50 | 1 / 10 / 41 | 1 / 8 / 19 | 1 / 2 / 7 |
| 300 B at 4,000/s | 62 | 1% | 27 / 75 / 120 | 47 / 106 / 123 | 10 / 59 / 62 | 2 / 56 / 62 | 1 / 48 / 56 | 1 / 45 / 55 |
| 300 B at 4,000/s | 215 | 0% | 1 / 3 / 7 | 1 / 4 / 7 | 1 / 4 / 7 | 1 / 3 / 7 | 1 / 3 / 6 | 1 / 2 / 3 |
| 300 B at 4,000/s | 215 | 0.1% | 2 / 211 / 216 | 57 / 214 / 217 | 1 / 155 / 197 | 1 / 142 / 194 | 1 / 31 / 145 | 1 / 28 / 122 |
| 300 B at 4,000/s | 215 | 1% | 182 / 389 / 427 | 201 / 398 / 428 | 162 / 213 / 216 | 151 / 211 / 216 | 138 / 204 / 212 | 117 / 199 / 210 |
| Bytes sent, by construction | | | 1x | 1x | 2x | 2x | 3x | 2x large, 3x small |

## What it showed

- **Stripes alone do not help.** The lane is ordered, so any stalled stripe stalls it. For small frames
  8x1 was worse than one connection, in part because frames that would share a packet no longer do.
- **Copies help, and stripes multiply their effect.** A frame is late only if all its connections are
  stalled. With `L` losses a second and a round trip of `T`, a pair is late about `(LT)^2 / stripes` of the time.
- **The first guess, 8x2 (commit 55757e1), was marginal for a far secondary**: 1.04% of small frames were
  over 10 ms late at 62 ms, some of them from load on the machine. A third copy adds margin,
  but 4x3 triples a 1.3 MB/s stream between regions.
- **A sender cannot steer around a loss.** It hears of one a round trip later, when the stall is nearly
  over. It only avoids stripes whose socket is full.

## Choice

| Lane | Shape | Why |
|---|---|---|
| Live | 6x3; frames over 2 KiB go twice | Meets both targets at 0.1%. At 1% the p99.9 is about one round trip, far from stale. |
| Control | 1x2 | Little traffic, and one loss should not look like silence. Not measured separately. |
| Bulk | 4x1 | Needs several congestion windows, not low delay. Not measured separately. |

The price is twice the bytes on long links, 18 connections a [busy](packets.md#a-failovers-thousand-handshakes) Live lane, and three writes a small frame.
A secondary 215 ms away that gets 4,000 frames a second still misses the write target (p99 28 ms).

## Clients in another region

Far writers' p99 was 133 ms beyond their round trips, at any load. Their one connection had no copies, and the client's end never restarted BBR.

| Option | Outcome |
|---|---|
| Several connections, with no copies and no order | By arithmetic 1% of writes are still late with 32 of them, and answers no longer share frames. Not built. |
| The client repeats a slow write on another connection | It hears nothing for a round trip, by when the stall is over. Not built. |
| A lane's sessions, one each way, as a byte stream under the client's connection | Chosen (0e84883). Nothing above the link changed. p99 fell to 8 or 9 ms, as for near writers. |

Only a busy connection becomes a bundle, or 3,000 forwarding nodes would each open eight to every far primary. The restart of BBR was not measured apart.

## Copies that cost no packets

Bundles doubled far clients' packets, from 5,900 a second a group to 12,500, and all of them on the primary's machine. So in a dense stream a frame now takes
one connection, and its copy rides with the next frame on another. That brought them back to 6,900. A frame whose packet is held up is late by one gap,
and the chance that two neighbours are stalled is lower than for a stripe, since each connection carries half as many packets. Large frames are
still copied at once: on an ordinary MTU they would save no packets. One run each, on a busy machine, with 300 B at 500/s and 0.1% emulated loss:

| Shape, round trip | Copies at once: p99, p99.9 in ms | Riding |
|---|---|---|
| 4x2, 215 ms | 6.3, 23 | 5.9, 34 |
| 6x3, 62 ms | 7.9, 19 | 5.3, 13 |

## Not measured

Real loss. The emulation has no congestion window, loses the same share on each connection independently,
and repairs a loss in one round trip, where TCP needs two or more for the last packet of a burst.
So BBR's benefit is assumed, and real tails will be longer, most of all on a quiet lane.
[Feeds](feeds.md) has later measurements with real loss.
