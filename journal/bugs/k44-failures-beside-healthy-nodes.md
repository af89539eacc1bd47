# Requests fail although healthy nodes could serve them

Status: open.

The project's runs on separate machines found [three things](../real-machines.md). Reads failed in a deaf or rebuilding region while other regions were fresh. A few writes were shed with no fault.
Healthy members were now and then evicted or deposed.

A client must open a connection to another region before it can read there, and its budget allows few. Under a crowd those handshakes are slow too. Readers now leave a region whose nodes are
silent, but nodes that answer `STALE` are still left by one read's retries. With 24 nodes on two cores and 300 clients, 1,935 reads failed in the 10 s after a region went deaf. On twelve cores none did.

On two processors most of those reads are not beside a fresh node. Every copy's proof runs out when the [failover takes over 5 s](k33-gaps-under-a-crowd.md), and all regions then refuse alike.

The writes that were shed with no fault in that test were those of its busiest shards, once they had queued for about half a second. One healthy secondary was evicted as silent 2.3 s after a cold start, when the grace of 2 s had ended and
both processors were full. Whether those are also the causes on separate machines is not established.

Two parts are fixed: clients [leave by their open connections](crowd-waits-to-dial.md), and the gates that shed the busiest shards' writes are [gone](../forwarders-window.md). On a slow host, 17 to 182 reads still failed in three runs of four.

The main cause of those is fixed too: a deaf member [got the whole wait for a busy one](../deaf-or-busy.md), which is as long as a proof lasts. With 44% of the two processors taken, 22 to 359 reads failed in each of five runs before, and none in six after.
The failover's other waits can still add up to 5 s on a yet slower machine.

`TestCrowdIsServedWhileThePrimariesRegionIsDeaf` shows the failed reads, and is expected to fail.
