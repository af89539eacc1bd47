# Runs on 24 machines

The rig is one group of 63 nodes and 86 shards on 24 machines of two cores, four in each of six regions. Five control members have one core each, and each region has a generator of eight.
The network makes the round trips of `deploy/regions.json` and 0.1% loss. TLS and fsync are on. The load is the Murmur mix at the slice's rates, on 60,000 users, with a crowd of 2,000 clients.
One machine of 32 cores cannot make that load beside its servers, and it hides what packets and handshakes cost between machines.

## The first run: questions

The build is `743af3a`, with [shared coordination](one-failover.md), [the line](the-line.md) and [a steered control leader](control-leader.md). None of them has run on separate machines.

1. Does the group come to rest after a full power loss under the crowd, and where does the time go?
2. How long do writes stop when a secondary pauses, when the primary dies, and when its region is cut off? What does a swap take now?
3. Which lag samples are late after the primary dies?
4. Where do a write's 32 ms beyond its round trips go?
