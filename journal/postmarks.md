# Postmarks

An attempt that the network held [landed over its client's next write](bugs/held-attempt-lands-later.md). Only the primary sees both writes, and only the first one's server knows whether its client has left.
So the primary refuses a write that was overtaken, and the server repeats it if the client still waits. The question was how to say "overtaken".

| Option | Outcome |
|---|---|
| The write names a position, and fails if its key has a later version | Built by the tester for plain puts: 0 of 24 keys went back. But every blind put needs a lookup, and the delete of an absent key leaves no version. A gateway's positions can be minutes old, and a far writer of a hot key never has the newest. |
| The same, only for attempts above some age | Not built. It needs a time anyway, and keeps the lookups. |
| Skip the overtaken put, and answer `OK` | Not built. It starves nobody, but suits only a put behind a put, and a feed would lack a confirmed write. |
| Compare with when the other write arrived | Not built. In a long queue before the primary, every write of a hot key would be refused though none had changed places. |
| Compare with when the other write was sent | Chosen. It needs no lookup and no position, and routers already put deadlines on each node's clock. 0 of 24 keys went back. |

The primary keeps the latest sending time for each key and tag in two maps of 100,000, which take turns. It also keeps the latest time of whatever it has dropped, so forgetting can only cause a needless refusal.
A fixed table of 16,384 slots came first. Its collisions were taken for harmless, and [were not](bugs/queued-writes-are-sent-thrice.md).
The check comes before a write is held for the time of day, since held writes keep their order.

It is a refusal, and not a failed condition. A repeat's failure is logged, and would take an id that the caller chose.

## The grace

With no grace, two servers that write one hot key would refuse each other at every jitter, and one with a slower way would never get through. To let it through without a grace, the primary would have to stop the key for a round trip to each far writer.
So another write may be sent up to 20 ms later and still come first. From the second refusal on, the grace doubles, and is at least twice what the last attempt took.
At first it went by that time alone, and postmarks allowed for the worst drift, as deadlines do. On a busy machine `redis-benchmark` then got an error for its one key. The likely cause is a poor reading of a clock, which with that allowance makes even a quick attempt look late.
Now they allow for none, and a refusal has the clock read again. So clocks that do drift apart can add to the grace what they gain in ten seconds.
What remains is a client that gives up and writes again within the grace, while the network holds that very attempt. For a write that starts at once, that takes a timeout of under 20 ms.

A primary takes no sending time that lies in its own future, or one poor reading of its clock would bar a key for seconds. So it cannot order two writes that both waited while its clock stood still.

## The other rules about hang-ups

Only [the one for TLS](bugs/tls-half-close-is-refused.md) became needless. [A gateway's own order](gateway-hang-ups.md) has no grace, covers hang-ups that look like a half-close, and holds below level 4.
The rules for writes that have yet to start decide whether a client still waits, which a postmark takes as given. Brief attempts also bound a late write to a key that nobody has written since.

The trip that a postmark allows for is at most what the quickest write on its connection has taken. Going by the readings of the clock alone kept a queue at the start as 0.3 s more of grace, and a tester lost six keys of six to that.
A young connection [trusts even that only briefly](bugs/first-writes-keep-a-queue-as-grace.md), and the trip [is not added to a grace that covers it](bugs/tls-timed-out-write-lands-later.md).

## Plain commands

`redis-benchmark -t set,get,zadd -n 150000 -r 10000 -d 200` ran against `cascade dev --nodes 5` on a quiet machine of 32 cores. `c8817e44` and `8f5b2a79` took turns, three runs each.
So the difference is that of every fix between them, and not of postmarks alone. The figures are thousands of requests a second.

| | `c8817e44` | `8f5b2a79` |
|---|---|---|
| `SET` at a node | 20.8, 21.1, 20.2 | 20.3, 20.2, 19.2 |
| `GET` at a node | 45.4, 46.5, 44.9 | 46.0, 46.1, 42.0 |
| `ZADD` at a node | 19.0, 20.7, 19.1 | 18.9, 18.5, 17.6 |
| `SET` at a gateway | 19.8, 19.7, 19.0 | 18.9, 19.7, 19.0 |
| `GET` at a gateway | 35.2, 35.4, 34.8 | 35.1, 35.2, 33.6 |
| `ZADD` at a gateway | 16.3, 17.5, 16.8 | 16.4, 15.6, 15.7 |

The whole run took 4% more time and processor time, and every new run was slower than every old one.
