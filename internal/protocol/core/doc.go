// Package core is a whole node's protocol as one pure state machine: frames,
// ticks and results go in, and calls on a replica.World come out. The server and
// the simulator both drive it.
//
// The owner works in steps, one at a time: Begin, any number of inputs, then End.
// Nothing leaves the node before End.
//
// # F6 Shared round
//
// A secondary also answers one round for all of its primary's shards, with the highest epoch that it has seen of each.
// The primary then sends one proof for a list of shards and their commit positions. It lists only shards whose members
// have all answered, know their config, and have seen no later one.
//
// Both messages carry only what has changed, and a digest of the whole. A node whose own list does not match the digest
// uses none of it, and asks for it again.
//
// # F7 Rest
//
// A copy rests when it has applied its listed position, has passed it on, and has nothing else to do. It gets no tick,
// nothing is sent for it, and its reads go by the date of the shared proof.
//
//   - One shard of each sync set, its sentry, never rests. It watches the members, the parent and the standby for all,
//     and shared proofs follow its tree.
//   - Any input wakes a copy. Trouble for the sentry wakes them all, 256 in a tick, or fewer while ticks are slow.
//   - Where over 32 copies are awake, one that does not lead, is fresh and has its sentry's members and sources is
//     steady. It gets one tick in four, for as long as the sentry has no trouble.
//   - A shard that is being written has rounds of its own. So does one that the primary may not list, as when a
//     secondary has seen a later epoch of it.
//
// # F5 Stop
//
// A node that finds a peer's clock over 0.1 s ahead of where it should be knows that its own stood still. It serves no
// read from a proof that was anchored before that stop. It does the same when its own wall clock gains as much.
//
//   - The answer to a ping tells of the last stop that its sender has found. That peer then counts like one that has
//     just started, since its clock could hide an equal stop.
//   - After a stop of over a second, Redis connections look for a hang-up before they write. They also look if every
//     peer that answers has started since the last check, because none of those could show a stop.
//
// # R6 Sighting
//
// A read from a Redis client, or from a client on the node's own machine, waits until another host has answered a ping
// that was sent after the read came. That answer is a sighting, and takes the place of the client's count in R4.
//
//   - The node asks the next host of its region, and others if that one is slow. After 25 ms it also asks for a round,
//     since a proof from after the arrival needs no sighting.
//   - It pings four hosts every few seconds, to have some ready. A host's clock can confirm only the proofs that came
//     after its first answer, after the last leap of its wall clock, and after the last stop that it told of (F5).
//   - A cluster on one host asks nobody.
package core
