# Writes can still stop for over 10 s beside a region that loses half of its packets

Status: open.

**How it shows.** A region loses half of its packets, and writes stop for over 10 s at a time. Nothing is lost, and no answer is wrong. [The fix for a lossy region](lossy-region-stops-writes.md) leaves two cases.

- **Two regions.** A write needs both, so every sync set crosses the bad links, and TCP's waits double with each loss. In the simulator the longest gap in 40 s was over 10 s under each of three seeds.
  No choice of members helps. `cascade one-region allow` lets a primary drop its far member, but it takes one again whenever one answers.
- **An etcd of your own, whose leader is in that region.** That leader stays while its heartbeats get through, and no swap commits. Only a member of the store can stand for election, and Cascade runs in none of them.
  This case follows from the first entry's measurements, and has no test.

**What was tried.** Six nodes ran in two network namespaces, 62 ms apart, and half of the packets were dropped each way for 40 s. One client wrote in turn. These are four runs of each build.

| Sockets | Longest gap | Writes |
|---|---|---|
| As they are | 38 to 43 s | 1 to 3 |
| With `TCP_THIN_LINEAR_TIMEOUTS`, and retransmissions at most 1 s apart | 43 s | 0 to 2 |
| The same, and a lane is given up after 20 s without an acknowledgement, and not 2 s | 12 to 38 s | 4 to 12 |

None keeps the bound, and the last would slow the recovery from every cut, so neither change was kept.

**What would fix it.** For two regions, a transport of Cascade's own that sends each packet several times. For an outside etcd, stopping its member in that region does.

**Test.** `TestP5HoldsWhenOneOfTwoRegionsLosesHalfOfItsPackets` is expected to fail.
