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
// journal/credits.md has the measurements, and the designs that this one replaced.
package credit
