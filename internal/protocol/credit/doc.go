// Package credit bounds the writes that wait at a primary, however many senders it has. It is pure.
//
// A write that lies in a primary's socket can be neither passed nor refused cheaply, and costs as much after its
// caller has gone as before. So every link to a primary has a [Window] of writes in flight, and the rest wait with
// their sender, in a [Queue].
//
// Each write that the primary confirms widens or narrows its link's window, by how long it waited for its step. So all
// links together keep about 150 ms of the primary's work in its queue. The time from the step to the commit is left out,
// which the primary reports: a smaller window would not shorten a slow fsync. On top of that, the primary's [Issuer]
// shares a fixed number of spare credits among its links. They let a link start and grow, draw the busy links' shares
// together, and keep batches full when every write is slow. Links that bring new writes get most of them.
//
// The queue sends writes in order, and those that an outage has left come last. If it has stood for most of a second
// and still grows, the primary gets more writes than it can take. The queue then sends the newest, and refuses the rest.
// Just after an outage the rest join its backlog instead. A stop in the middle of a flood is no outage.
//
// A primary may be quicker than its followers. While many of those are late and do not gain, its [Intake] limits the
// operations that it takes, but never to less than its usual load. A [Schedule] makes the rest wait before their step,
// which the windows take for a queue like any other. Each link is also told its part of the limit, so that its window falls with it.
//
// journal/credits.md has the measurements, and the designs that this one replaced. journal/followers-limit-the-intake.md has those of the limit.
//
// # Floods
//
// The primary shares 512 further credits among the links of nodes, and 2,048 more while their writes meet no queue.
// Clients share as many again. Links that bring more new writes get more of those. The nodes' links together may keep
// about 2,500 writes in flight however slow the primary is, of which three quarters may be an outage's, so that its
// steps stay full. A slow disk or secondary makes commits longer, and so costs a link no rate, up to a second.
//
//   - If the sender's queue drains, or stays as long as it is: writes leave in order, and none is refused. That covers
//     a single burst, a short stall, and callers that each wait for an answer.
//   - If the sender's queue has stood for 600 ms behind a busy primary, and still grows: that is a flood. The newest
//     writes leave, and the others are refused after 150 ms, even if the primary stops for a moment. Late writes are
//     refused too, unless they are repeats. A Go client that hears of it sends two writes for each that is confirmed,
//     and sheds the rest itself.
//   - If the sender's queue holds writes of a hot shard: those of shards with far fewer go first.
//   - If the sender's queue holds writes of a greedy token: those of tokens with far fewer go first.
//   - If the sender's queue holds a write that could no longer be answered by its deadline: it is refused.
//
// Credits cannot hold back a crowd, since each connection has at least one. If over 512 connections wait for a step,
// and the first has for 400 ms, the primary refuses the new writes that come straight to it.
//
// # After an outage
//
// New writes go first. A write is late if its caller has waited for over a second, or if it has queued while its
// primary confirmed nothing for 800 ms. Late writes take the credits that new ones leave, and at least one in eight,
// those with the least time left first. So new writes are prompt again while the backlog is still being worked off.
// There has been an outage if late writes pile up after a change of the sync set, or while the primary has confirmed
// nothing for 2 s. A new link cannot tell the second, so it may shed the backlog of a healed cut as a flood. Until its
// own writes have run out of time, or for 15 s at most, a queue that grows refuses nothing for a flood. The writes that
// it cannot send at once join the late ones. After such a change, a link whose new writes wait also takes credits from
// the links that bring only a backlog. A primary that has refused every write for a second gets at most 64 a second
// from each node, which leaves it time to recover.
//
// New reads go first too. A client or gateway keeps back the reads that an outage has held for over a second, and sends
// more of them only while they queue for under 50 ms. Nodes with room serve them all within moments. On busy nodes the
// last of them may time out, but they cause no new read to be shed.
//
// # Limits
//
//   - A flood is refused only after about a second, and many writes of its first two or three seconds are late.
//   - Each client that writes directly has at least one credit. So where a thousand flood a primary that takes only a
//     few thousand writes a second, many answers take over a second.
//   - Credits keep a flood's writes in time only if the primary is the bottleneck. Where a secondary or a disk is, they
//     take over a second.
//   - A flood of Redis pipelines after CS.ORDER SHARD can lower the rate of answered writes, to as little as a third of
//     its peak.
package credit
