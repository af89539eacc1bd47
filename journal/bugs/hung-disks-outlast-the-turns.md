# Two healthy members took turns while two disks hung

Status: fixed.

**Found by** a sweep of `TestRenewing` on new seeds.

**How it showed.** In a simulated group of four, two disks hung. Writes usually resumed after 5 to 8 s. If all links had just become 40 or 80 ms slower each way, it took 10 to 15 s.

**Cause.** The wait for a third disk (S12) is longer than the primary's turn (S16). Nodes with hung disks answer pings, so the other member thought that it could do better.
It took over, and had to find both hung disks anew. A member that was dropped for a hung disk also counted as an untried recruit, which opened a failed search again.

**Fix.** A turn lasts as long as that wait, if two members could commit, the control store answers, and every other holder answers rounds without syncing. Such a disk would hang for any primary.
A member that a failed search drops as hung stays ruled out in it, and is still invited. Earlier, a commit was made to renew a turn at once, and not at the next tick.

With three seeds for each pair of disks, in one, three and four regions and with 0, 40 and 80 ms added, the longest gap is 9.0 s wherever the healthy pair may commit. Nearly all are 6.8 s or less.

**Cost.** On quick links, a pair that went on after 5 s now waits the whole 6 s.

**What failed.** A longer turn by itself left gaps of 10 to 11 s.

**Test.** `TestP5OutlastsTwoHungDisksOfFiveOnSlowedLinks` in `internal/lab/sim`. It has five nodes, since two of four [now wait for a third](two-hosts-take-no-writes.md).
