# A crowd keeps the cluster down after a full power loss

Status: open.

The project's runs on separate machines found it, and the tester of histories reproduced it with 24 nodes on two cores and 2,000 clients with TLS. After every process was restarted, nothing was
written until the load ended.

Every client dials its forwarder, other ways, readers and seeds, and gives each dial up after 3 s. The handshakes take the time that the nodes and the control store need to recover.

A client that hears no node now dials seldom and waits longer, and asks one seed at a time. A node that has just started lets few clients in until its copies are fresh.
These are single runs on a busy machine:

| Clients | Before | With the clients' patience alone | With both |
|---|---|---|---|
| 600 | 18 s | Over 28 s | 11 s |
| 2,000 | Over 28 s | Not run | Over 28 s |

With 60 clients the same two cores take 9 to 10 s, so they leave no room for a crowd's handshakes. The control store gets one share in 27 of them. There is no run on separate machines since.

A profile then showed three more causes, which are fixed. Nodes refused 15,000 reads a second for 2,000 offered, since a thin client retried one for each of its shards. It now retries about three at a time,
which leaves 4,500. A node shook hands while it replayed its log, which took up to 8 s, and now takes under 3. And each server's certificate was verified three times.
With 300 clients on three processors, the first takeover came about 9 s after the restart, against 16 s. That is still not enough, since the backlog then takes over 10 s more. What is left of the time goes to
handshakes between the nodes, to the members' checks in each tick of a recovery, and to forwarders that ask their clients to send each write again once a link is new.

A count of the nodes' own dials showed one more cause, which is fixed. The searching crowd tries every follower, and each then opened a bundle of eight connections to every far member. Those are not paced, and came while the
members recovered. Only a region's usual forwarders now open bundles, which cut 870 to 930 such handshakes to 160, in three and four runs. The price is that a lost packet delays a stand-in's writes by a round trip, until its link is next dialled,
even if it has become the usual forwarder since. The first takeover came 7 to 16 s after the restart before, and 7 to 11 s after. The machine's speed varied too much to say more.

Those four runs also kept a busy node's Live lanes narrow, which saved about 190 handshakes more. That showed no gain in the deaf region's test, and was left out.
On two processors, starting 25 processes and replaying their logs takes over 3 s, and the nodes' 600 Control connections remain.

Clients now wait in [a line](../the-line.md) and resume their sessions, which leaves two handshakes for each, and has replaced the patience above. On two processors the copies still had no proofs 10 s after the restart, in one run.

New writes now [go before the backlog](../after-an-outage.md). The test has passed once since, when the first write came after 7 s. On two processors that takes 7 to 10 s, of which starting and replaying take over 3.

Since nodes [take turns](../full-machines.md), the load was served again within 10 s in two runs of two on a quick host, and in none of five on a slower one. In the one of those that was traced, the first write came after 9 s.
The nodes took over 3 s to start, and 3 s more to shake hands with each other and vouch for the store, before any client was let in. Fewer of their own handshakes before the first takeover is the next thing to try.

In the simulator, most of the wait for writes was the index of request ids, and [a sieve](../index-after-a-restart.md#a-sieve-first) took that from 15 to 19 s down to 8 to 12.
Before it, 24 real nodes on three processors, which were 80 to 90% busy, had a write gap of 7.6 s under 2,000 clients. Under 10,000 the sync set was whole 6.5 s after the power loss, and the load was not served again within 24 s.
The clients' three processors were full all that time, as were the servers', so that run does not say which side was late.

`TestCrowdIsServedAfterAPowerLoss` shows it, and is expected to fail. `TestACrowdKeepsItsPlacesWhileEveryNodeRecovers`, `TestARecoveringNodeLetsFewClientsIn`,
`TestOnlyARegionsUsualForwarderOpensBundles`, `TestRetriesDoNotGrowWithTheShardsThatWait` and `TestAMeshShakesNoHandsBeforeItsNodeIsReady` cover what was done.

With [credits](../credits.md), one run had every read and write in time 10 s after the restart. Another had 66% of the writes, while the servers shared a processor with the disk's interrupts. It stays marked, since the usual load nearly fills the two processors, and a slower host would fail it.
