// Package dashboard shows a cluster to an operator: as a web page that every node
// serves, and as the text of "cascade top".
//
// # The figures
//
// Every node serves it, and it needs no control store. With credentials, give any name and a token as the password.
// Click a shard, or type a key, to see that shard's tree. Point at a follower to see its standby. If the node that
// serves the page gives no answer for 4 s, the page says "No data" and dims its figures.
//
//   - Lag: from the primary's commit of a write until a copy has applied it. One write a second is timed in each shard.
//     It compares two wall clocks, so it is off by as much as they are. > marks a lower bound, since a write is still
//     on its way, and – a shard with no write in 10 s. A region's figure covers the two shards on each node that were
//     written last.
//   - Staleness bound: the age of the oldest proof of freshness among the copies that serve. No read is staler. It
//     needs no synchronised clocks, and is 100 ms or more above the lag. At 5 s a copy refuses reads.
//   - Read latency: from arrival at the node until the answer is ready, with any wait for a proof or position. It
//     leaves out the network and refused reads.
//   - Write latency: from arrival at the primary until the commit. Writes count in the primary's region.
//   - Reads/s: keys and scan pages, estimated from one in 64. Writes/s counts every key that is written, and no write
//     that fails or whose result shows that it changed nothing.
//   - Hot keys: each node's eight most sampled keys, added up. One of over 96 bytes is marked as cut. A key whose reads
//     are spread thinly over many followers is undercounted, and so is one that a gateway's transaction reads many
//     times. A write that fails or is skipped does not count.
//   - Events: each node remembers its last 32 for an hour, until it restarts. The newest 12 of each kind are shown, for
//     an hour. A takeover names the primary that it replaced.
//
// The node that serves the page asks all others once a second, or once every 5 s at 3,000 nodes. Its viewers share the
// answers. While a node is being asked, it applies each entry as it arrives, and does not wait for a read to need it.
// Members of sync sets then also call the control store, so a frozen one shows within about 4 s. In the metrics alone,
// that takes 13 s. A hidden tab asks nothing, and 30 s after the last request the connections close. Open the page on a
// follower of a large cluster, to keep that work off the primaries.
//
// Percentiles of latency are interpolated within buckets that end at 1, 1.5, 2, 3, 4, 6 ... µs.
//
// go test -tags browser ./internal/server/dashboard drives the page in Chromium at that size.
package dashboard
