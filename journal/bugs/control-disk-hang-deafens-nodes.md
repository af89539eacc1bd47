# One control member's hung disk left nodes deaf

Status: fixed.

The tester of libraries hung the fsyncs of one member of three. Nodes that watched through it heard of no later layout or claim, so a drain never ended and two nodes ran under one id.

Watches relied on etcd to end them when it loses its leader. etcd notices that on the goroutine that waits for the disk, and goes on answering pings.

A watch now lasts only while its member can serve a linearizable read. An embedded member tries one four times a second, and ends its watches if it fails while another member succeeds.
That condition keeps a store that is slow everywhere from throwing a whole fleet off. A check by the nodes alone would have been too slow for a claim's 3 s, or too costly for 3,000 of them.
They do check any other member, which costs an etcd of your own one small read every 2 s from each node.

`TestAWatchLeavesAMemberWhoseDiskHangs` shows it.
