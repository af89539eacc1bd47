// Package walltime gives a node the time of day by a vote among the hosts that it
// hears from, so that no one machine's clock decides when a key expires (W3). It is
// pure: no I/O, clock or goroutine.
//
// # W3 Time of day
//
// Every answer to a ping carries the answerer's wall clock. A node's time of day is the median among the hosts that it
// has heard in the last 5 s, itself included. It pings more hosts if those are fewer than three.
//
// A primary ends a key's life only once two clocks have shown its deadline. It counts a new lifetime from the furthest
// clock, unless that is over 0.5 s ahead of two others. A short pause can leave two clocks behind unnoticed, so a life
// may be up to 0.5 s long, and is never short. After a start, or a jump of its own clock, it takes no write until
// another host has answered.
//
// If only two clocks are heard and they disagree, that is a tie, and the node goes by the one nearer the last agreed
// time. A clock that gets ahead of the median is in a tie too, until another host has answered since. In a tie, a key
// is disputed if the later clock has shown its deadline and the key cannot yet be deleted. A primary then refuses
// writes that look at such a key, or that start a lifetime.
//
// A primary may also have been paused without knowing it. So a write that sets a lifetime, or looks at a key that has
// one, is held until a member on another host has answered a ping that was sent after the write came. If only one clock
// has then shown such a key's deadline, every member must answer. Later writes to its keys wait behind it, and none
// starts after its own deadline (W4).
//
// # R5 Due keys
//
// A read that meets a key which was due at its arrival does not answer from that state. It asks the primary to look at
// the key, which logs the delete, and then waits for that entry or refuses. A shard has one such request in flight on
// each node.
//
//   - A stop that is not yet found would hide that a key is due. So a read of a key with a deadline waits for another
//     host's answer to a ping, unless the client's count (R4) shows that time is left. The wall clock in that answer
//     makes a key due too, if it is at most 0.5 s ahead of the time of day.
//   - A node that is in a tie refuses a read that meets a disputed key.
package walltime
