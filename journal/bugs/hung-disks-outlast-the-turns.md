# Two healthy members take turns while two disks hang

Status: open.

**Found by** a sweep of `TestRenewing` on new seeds.

**How it shows.** In a simulated group of four, each in a region of its own, two disks hang. Writes usually resume after 6 to 8 s. If all links have just become 40 ms slower each way, it takes 10 to 14 s.

**Cause.** On such links, ruling out a recruit takes longer than the primary's turn (S16). Nodes with hung disks answer pings, so the other member thinks that it could do better.
It takes over, and has to find both hung disks anew.

**What was fixed.** A commit renewed a turn only at the next tick, so a primary could offer the shard just after one. It counts at once now. That mended the seed that was found, and no story shows it by itself.

**What was tried.** A primary kept its turn for 7 s while a member's disk hung and its recruits did not sync. The gap was then still 10 to 11 s, and some other gaps grew from 8 to 9 s, so that was taken out.
The wait for a recruit would have to be shorter as well, or a successor would have to be told what its predecessor has found.

**Test.** `TestP5OutlastsTwoHungDisksOfFourOnSlowedLinks` is expected to fail.
