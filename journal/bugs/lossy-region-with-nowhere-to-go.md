# Writes can still stop for over 10 s beside a region that loses half of its packets

Status: open.

**How it shows.** A region loses half of its packets, and writes stop for over 10 s at a time. Nothing is lost, and no answer is wrong. [The fix for a lossy region](lossy-region-stops-writes.md) leaves two cases.

- **Two regions.** A write needs both, so every sync set crosses the bad links, and TCP's waits double with each loss. In the simulator the longest gap in 40 s was over 10 s under each of three seeds.
  No choice of members helps. `cascade one-region allow` lets a primary drop its far member, but it takes one again whenever one answers.
- **An etcd of your own, whose leader is in that region.** That leader stays while its heartbeats get through, and no swap commits. Only a member of the store can stand for election, and Cascade runs in none of them.
  This case follows from the first entry's measurements, and has no test.

**What would fix it.** For two regions, a transport that sends again without backing off. For an outside etcd, stopping its member in that region does.

**Test.** `TestP5HoldsWhenOneOfTwoRegionsLosesHalfOfItsPackets` is expected to fail.
