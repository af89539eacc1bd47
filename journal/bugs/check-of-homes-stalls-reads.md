# A node's check of its homes stalled a gateway's reads

Status: fixed.

**Found by** the tester of [the fix for two nodes with old tags](two-nodes-give-old-home-tags.md), which caused it, on real processes. No release had it.

**How it showed.** In a cluster with homes, a follower restarted while it reached neither the control store nor a primary. A secondary fed it, and a gateway could read only there. Nobody asked for a tag.
In 20 s the gateway served 50 to 60 `GET`s, refused three after 4.9 s each, and failed `/readyz`. The last release served 1,089.

**Cause.** A router sends a `Revise` each second. The node checked its homes before it answered, for up to 2 s, in the connection's reader. So the reads behind that request waited.

**Fix.** While its homes are unchecked, the node answers a `Revise` from a goroutine, which takes the place of a read that waits. One check serves all who are waiting.
In the same case the gateway served 1,282 `GET`s, refused none, and stayed ready. The slowest took 0.03 s.

**Other options.** The tester's trial refused at once and checked in the background. It was not taken, since a client's first tag would meet a refusal even with a healthy primary in reach.
A first version shared the check as observers share a look. That worked in the same case, but a request could wait for two checks, which is longer than the 3 s that a router gives it.

**Cost.** A request that joins a check near its end shares that check's refusal.

**Test.** `TestACheckOfHomesHoldsUpNoRead` holds the check back, and requires that a later read on the connection is answered first.
