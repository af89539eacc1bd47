# Reads showed a write that its writer was refused

Status: fixed.

**Found by** the review of the journal, which admitted it. The tester of known bugs then showed it on real processes.

**How it showed.** Of four hosts, a follower was down and the primary died with a write under way. After 3 s `GET` showed the write, while its writer got only `UNKNOWN` for 20 s. P2 says that no copy shows an unconfirmed write.

**Cause.** So that reads could go on, a new primary committed all of its inherited log on two disks, and held back only the writers' answers.

| Option | Verdict |
|---|---|
| Serve the other keys at the position before those writes | The dead primary may have confirmed them. The read's position is then over 5 s behind, against P4, and cuts across shards, `WATCH` and feeds all reason from positions. |
| Commit them, and refuse the reads that meet their keys | Every copy would need the list of keys with each proof, also after a restart or a snapshot, and so would scans, feeds and backups. That takes a new wire version, and one missed path shows the write. Not built. |
| Commit nothing on two disks after an inherited write | Safe, but too wide by itself. Two members beside a useless third host take turns, so the second inherited the first one's waiting writes, and `TestS12ReadsGoOnBesideAThirdHostThatIsOfNoUse` failed. |
| The same, and no turns beside such a host | It would break P5 where only the primary is cut from a good follower. |
| The same, and a successor asks a running predecessor what it committed, and drops the rest | Chosen. |

**Fix.** Two disks commit a start entry only if no write lies between it and the last known commit. The predecessor's answer counts only if its last commit is from epochs in which the successor saw it lead without a break. Nobody else can then have committed what follows.

**Cost.** [Reads of those keys stop](inherited-write-stops-reads-on-two-hosts.md) if the primary dies with a write under way and only two hosts are left. A takeover that has lacked a third disk for 3 s takes one more round trip.

**Tests.** `TestP2NoReadShowsAWriteThatItsWriterIsRefused`, `TestS12ASuccessorWithNoThirdDiskDropsOnlyWhatNeverCommitted`, `TestS12AConfirmedWriteOutlastsTurnsWithNoThirdDisk` and `TestRandomOnTwoHosts`.
