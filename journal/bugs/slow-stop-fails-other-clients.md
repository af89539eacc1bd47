# One idle connection made a planned stop fail other clients for 1.5 s

Status: fixed.

**Found by** the tester of clients. It came with [the fix for pipelines that a stop had cut](planned-stop-doubles-a-pipeline.md), and was in no release.

**How it showed.** Some connection's last command, at any time before, was a `SET` of 2 KB. When its node got SIGTERM, every request of a redis-py cluster client for that node's slots failed for 1.5 s: 222 in six stops.

**Cause.** The node counted the silence that ends a pipeline from the stop, and not from the connection's last reply. Meanwhile it took no Redis client, but still answered the other nodes' probes, so they kept naming it as an owner.

**Fix.** A node refuses those probes from the moment at which it closes its Redis ports. Nodes of the last release take that for a dead owner too. Silence counts from the last reply, so an idle connection holds a stop for 0.1 s.
The same six stops then failed no request.

A pipeline that went on 1 to 1.5 s into a stop was held for another 1.5 s of silence, by when no write could start. Writes now start for 3.5 s.

**Cost.** Beside a client that has just written over 1,200 bytes, a stop [still takes up to 1.5 s longer](large-write-prolongs-a-stop.md) than in the last release.

**Tests.** `TestAnOwnerLeavesTheMapWhenItClosesItsPorts`, `TestAClosingServerCountsSilenceFromTheLastReply` and `TestAClosingServersOwnWaitsLeaveTimeToWrite`.
