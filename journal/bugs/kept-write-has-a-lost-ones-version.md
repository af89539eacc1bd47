# After an accepted loss, a kept write can have the version of a lost one

Status: fixed.

**Found by** the review of the manual, which admitted it. It has been shown only in the simulator.

**How it shows.** A primary is cut off with an unconfirmed write to a key. Its successor confirms another write to that key, at the same position. Every copy of that one is then destroyed, and `cascade recover --accept-loss` promotes the old primary with its whole log. A client that holds the lost write's version then passes an `IFVERSION` against the other value.

**Cause.** [New writes get a new generation](recover-reuses-positions.md), but those at the end of the promoted log keep their positions.

The promoted copy has the same disk whether its last writes were confirmed or replaced, and all that knew is destroyed. A version is a position and nothing more, so the client's condition is the same in both runs too. Each rule is therefore wrong in one of them, and the choice is which way to err.

| Option | What goes wrong |
|---|---|
| Keep the versions | A condition passes against a value that its sender never saw. |
| Drop the log's end | It usually holds confirmed writes whose commit this copy had not heard of, so each recovery would lose more. |
| Log those writes again in the new generation | A condition on a kept write's version fails. Feeds show the write twice, and a crash between the new generation's start and those entries would need a record of its own. |
| Give their rows the generation's origin as their version | A condition on a kept write's version fails. |
| The same, but only if the stored config is of a later epoch than the log's end | A store that has gone back hides that epoch, and that is one of the reasons to accept a loss. |

**Fix.** It is the fourth. A condition that fails needlessly is safe: its sender reads again, as after any other write. The promoted copy applies the entries that it does not know to be committed with the origin as their version, which no write has. That is one durable change with the start of the generation, so no crash can separate the two. Every other copy is installed from it. The rows have the usual form, so no feature level is needed.

This rule was built once before and dropped, because `cascade verify` then reported `exact-reads` and `applied-once`: a repeated write was told its position, and its key showed another version. That is the intended behaviour, so it was the checker that had to learn it. It now accepts an accepted loss's origin as the version of an earlier write, and nothing else. `TestOnlyAnAcceptedLossMayChangeAWritesVersion` plants the cases on both sides.

The first build changed a version when a stopped cluster was copied and adopted, which `TestEveryFolderOpensWithItsDataWhole` caught. It had promoted a planned member that had not heard of the last commit. Among equal logs, `recover` now promotes the copy that knows most to be committed.

**Cost.** After an accepted loss, the keys of the last writes have a version that no write was told, and a condition on the old one fails once.

**Not covered.** The rule trusts what the copy knew to be committed. If a shard has already had two primaries, which takes [a fault that no store survives](../../docs/guarantees.md#what-no-store-survives), both histories have given out the same positions.

**Tests.** `TestAKeptWriteNeverHasTheVersionOfALostOne`, `TestAKeptWriteGetsANewVersionEvenIfItWasConfirmed` and `TestAWriteThatThePromotedCopyKnewToBeCommittedKeepsItsVersion`. The state's model test rebases with a tail.
