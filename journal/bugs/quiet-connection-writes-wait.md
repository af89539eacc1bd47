# A Redis write on a quiet connection waited 45 ms on loopback

Status: fixed.

The tester of [the check for abandoned writes](woken-node-runs-abandoned-set.md) sent a `GET` and a `SET` every 3 s. Each `SET` took about 45 ms, against 6 ms when they came every 2 s.

The write waited for twice the kernel's average round trip. On a server's socket that includes the 40 ms for which a client delays its acknowledgement of a last reply.
The node now takes the quickest trip, and the median was 7 ms. On a path whose delay varies much, a late hang-up is missed more easily.

`TestATripLeavesOutDelayedAcknowledgements` shows it.
