# Requests fail although healthy nodes could serve them

Status: open.

The project's runs on separate machines found [three things](../real-machines.md). Reads failed in a deaf or rebuilding region while other regions were fresh. A few writes were shed with no fault.
Healthy members were now and then evicted or deposed.

A client must open a connection to another region before it can read there, and its budget allows few. Under a crowd those handshakes are slow too. Readers now leave a region whose nodes are
silent, but nodes that answer `STALE` are still left by one read's retries. With 24 nodes on two cores and 300 clients, 1,935 reads failed in the 10 s after a region went deaf. On twelve cores none did.

The causes of the shed writes and the evictions are not established, and nothing was tried for them.

`TestCrowdIsServedWhileThePrimariesRegionIsDeaf` shows the failed reads, and is expected to fail.
