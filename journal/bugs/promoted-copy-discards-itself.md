# A promoted copy took itself for damaged, and was replaced by an empty one

Status: fixed.

**Found by** new seeds of the simulator. `TestRandom` failed under seed 2386318017 with "P5: a wrote 17592186044417@6 of shard 0, and is not that epoch's primary". It has been shown only in the simulator.

**How it showed.** A primary is cut off with unconfirmed writes, and its successor commits other entries at those positions. The old primary hears a proof of one of them, but does not get the entry. Every copy of the successor's history is then destroyed, and an accepted loss promotes the old primary.
It reported a damaged copy, stepped down, and installed a snapshot from an empty node. So the shard lost even the confirmed writes that the operator had chosen to keep, and asked for another accepted loss. By S15 a node first saves such a copy in a file, from which only an operator could bring them back.

**Cause.** A proof waits until the commit position reaches it (F3), and must then name the copy's own entry. The promoted copy commits its whole log, so the waiting proof was compared with the end that its history had replaced. The node drew a new boot in the middle of its takeover, which is what the checker saw.

**Fix.** A copy that starts a generation after an accepted loss first drops the proofs that wait. They are about the history that was given up. A renewal keeps them, since it continues the same history.

**Cost.** None. The new primary's first round gives a newer proof.

**Test.** `TestS9APromotedCopyIsNotDamagedByAProofOfTheLostHistory`.
