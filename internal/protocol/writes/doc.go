// Package writes is what a shard's primary does with a write, from its arrival to its answer: rules W1 to W6 of
// docs/architecture.md and docs/time.md. It knows nothing of members, commits or takeovers, and asks a Leader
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
package writes
