// Package writes is what a shard's primary does with a write, from its arrival to its answer: rules W1 to W7 of
// docs/protocol.md. It knows nothing of members, commits or takeovers, and asks a Leader
// for the little that it needs of them. It is pure: no I/O, clock or goroutine.
//
// A write goes through these steps:
//
//  1. Term.Write admits it, or refuses it at once (admit.go).
//  2. If the log has its id, it gets the first outcome again (index.go).
//  3. It is evaluated within the node's step, on what memory holds and with a small budget (evaluation.go).
//  4. If that cannot be done now, it is held, and later writes of its keys wait behind it (held.go). It may
//     wait for a member to tell the time (time.go), or for a worker, which evaluates it outside any step (work.go).
//     A script reserves further keys as it meets them (scripts.go).
//  5. Its effects are logged, unless it has none (take.go).
//  6. It is answered once its entry has committed, or a round has proven its position (answers.go).
//
// So no step of the node waits for the disk to read a user's key, or evaluates for as long as a user chooses.
//
// # W1 Effects
//
// The primary evaluates conditions, increments and commands on collections against the end of its log, and logs only
// their effects.
//
//   - If only the lifetime of a string of over 1 KiB changes, the entry has the new deadline and no value. A copy
//     applies that without its disk.
//   - Expiry is a logged delete. A write that finds a key past its deadline logs that delete first, and is not evaluated again.
//     So does a put, which otherwise looks at no row (overwritten.go).
//   - No entry passes wire.MaxEntryBytes, so every reader of the log can be sent it.
//   - A panic in an evaluation fails that write, and raises an alarm. One in applying an entry ends the node.
//   - A write that fails, or changes nothing, is a read. It has no entry, and its answer waits for a round.
//   - The primary evaluates all of a transaction that writes, its reads included, at one time.
//
// # W2 Repeats
//
// A shard remembers request ids and their outcomes for three minutes of its own log time, which no wall clock can speed
// up. So a repeat may begin for two minutes, and then take one more.
//
//   - A fingerprint of the operations tells a repeat from a different write with the same id, which is refused.
//   - A write that fails or changes nothing is logged too, if an earlier attempt may still arrive. A sender that has
//     sent a repeat believes no such answer to the earlier attempt.
//   - A sender that counts its ids says with each write how far its earlier writes to the shard have ended. That is
//     logged, and every copy drops their outcomes and keeps their ids. An id that a caller has chosen keeps its
//     outcome.
//   - An outcome that is kept may hold a deleted value. Unless a write comes first, the primary logs an empty entry
//     within 30 s after the three minutes, so that every copy drops it.
//   - A series of writes is admitted whole and logs each one, so repeating it completes it in order.
//   - A sender repeats for at most 60 s by its own clock. It stops once the cluster's time of day has gained 30 s on
//     that clock since the first attempt, which shows that the sender was paused.
//
// # W6 Workers
//
// A write is first evaluated within the node's step, on what memory and the page cache hold, and with a budget of about
// 1,000 visits. The deleted and hidden rows that it passes count too. If that is not enough, a worker evaluates it
// outside the lock, and stops once the write has been given up.
//
//   - Its keys are reserved meanwhile. Later writes of them wait behind it, and they do not expire. Writes of other
//     keys pass it.
//   - The worker sees the entries that were not yet applied, so it waits for no commit.
//   - The primary logs the effects only if it still leads, the write's deadline has not passed, and no other attempt
//     has taken its id. Otherwise nothing was written.
//   - It reads many members that are not in memory side by side (coldelements.go).
//   - A shard has one long write at work at a time, so shards take turns.
//
// # W7 Claims
//
// A script may use keys that it has not named. Within a step it may use any that no held write has reserved, and on a
// worker only what it has reserved itself. At any other key it stops with no effect, claims that key's tag, and starts
// over once every earlier held write has ended. Later writes of the tag wait behind it. A write that lists a numbered
// database claims that first. A later script of the tag that a worker has takes the same claim, so a crowd forms one line.
//
// # W4 Deadline
//
// Each attempt at a write carries the end of its call, at most 60 s away, on the clock of the node that gets it. No
// node starts the write after that. An attempt at a Redis write has about a second, unless its node has been answering
// slowly, and is repeated only while its client is still there. A node that finds a stop of its clock takes the lost
// time off every deadline that may rest on an earlier reading. A write that is refused for that makes its sender read
// the clock again. If the wall clock has stopped too, a write can start before the stop is found.
//
// # W5 Postmark
//
// A Redis write carries the moment at which its server last saw its client waiting. The primary refuses it if a write
// of the same key or tag was sent over 20 ms after that, and has come first. Both moments count as of when each write
// would usually arrive, by the round trips that its connections have measured. In its first 10 s, a connection allows
// for a trip only right after an answer to a write. A new primary refuses all that were sent before its takeover. A
// node remembers at least the last 50,000 keys that were written, and refuses a write that is older than one which it
// has forgotten. The server then sends the write anew if its client still waits. From the second refusal on, it doubles
// those 20 ms or the time that the last attempt took, so a key that others keep writing starves nobody. A moment from
// before a stop of the server's own clock is not sent. The server looks at the client again, and fails the write if it
// has hung up, even by half. It finds such a stop by the clock of a node that it is connected to, or by the cluster's
// time of day if the stop is over 0.25 s.
package writes
