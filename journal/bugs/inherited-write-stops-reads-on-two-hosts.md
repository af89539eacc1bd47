# Two hosts served no reads if their primary died with a write under way

Status: fixed, for the reads that those writes cannot change. [The rest is open](two-hosts-take-no-writes.md).

**Found by** the fix for [showing an unconfirmed write](read-shows-write-on-two-disks.md), as its price.

**How it showed.** On four hosts or more, of which two were left, all of the shard's reads were refused after 5 s. A busy shard nearly always has such a write.

**Cause.** The new primary cannot tell whether the writes at the end of its log were confirmed. It may neither hide them nor show them, so it commits nothing, and gave no proof.

| Option | Verdict |
|---|---|
| Serve the other keys at the last commit | That position may be behind a confirmed one, so it breaks P4, and a session that has seen the write could read nothing. |
| Commit, and send every copy the keys to refuse | Each copy would need them after a restart and a snapshot too, and one missed path shows the write. |
| The primary alone serves the other keys, at the position of its start entry | Chosen. |

**Fix.** Once both members have synced the start entry, no later primary discards anything before it. A key that the inherited writes leave alone has the same row there as in the state. So each round gives a *standstill*: that position, a date and those writes' keys. The primary answers gets, queries and scans of a tag from it. Nothing commits or is applied, so no path can show the writes. No message has changed.

**What stays refused.** A read of one of those keys, or a scan of its tag. The dead primary confirmed the write in one run and not in another, and the two hosts see the same in both, so either answer breaks P2 or P4. Feeds, listings of all keys and backups meet those writes too. A key that expires meanwhile is refused, as on any shard that cannot commit. A [later fix](only-the-primary-serves-a-standstill.md) lets the secondary serve the same reads.

**Tests.** `TestTwoHostsServeTheKeysThatAnInheritedWriteLeavesAlone`, `TestAStandstillServesOnlyWhatItsWritesLeaveAlone` and `TestRandomStandstills`.
