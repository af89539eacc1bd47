# `cascade verify` reports a write gap for a client whose timeout is below its round trip

Status: fixed.

**How it showed.** A record from six regions had "3m10s, for the client of session 12 from 0.0s". That client gave up each of its 756 writes after 200 ms, and none committed.

**Cause.** The checker was right, and so was the cluster. A recorder gives its clients regions in turn, wherever it runs, so a write can cross two round trips of up to 225 ms.
No node starts a write whose call may have ended (W4), and a far clock is known only to within a round trip. The client stays with a shard until that confirms, so it never got past its first.

**Fix.** On a running cluster, these clients wait at least twice the longest round trip that the layout lists. The scenarios keep their 200 ms.

**Check.** `cascade verify --addr` ran on a healthy local cluster with one region 225 ms from two others. Seed 3 of four failed before, and all pass now.
