# A region took its stream twice while a better source was its standby

Status: fixed.

**Found by** playing every story under 100 seeds.

**How it showed.** After a cut, a far region imported up to 2.2 times the committed bytes, and over twice on 38 seeds of 100. No answer was wrong.

**Cause.** The region's head had kept a parent on a narrow uplink, and its best source was now its standby. The parent was late with most bursts, so the head took entries from both.
It did not leave, because the parent was on time between its lapses. It did not go back to the better source either, because that needed a parent with no trouble at all.

**Fix.** A route moves to a standby that ranks above its parent once that has had to make up for the parent over a second, with or without breaks. The second grows with the route's patience, so a source that fails again is taken back more slowly.

**What was tried.** Counting only an unbroken spell of pulling left 1.97 as the worst of 24 seeds, since the lapses came in bursts. Counting lapses up to 5 s apart gave 1.3 to 1.85 on 16.
One seed in 100 still failed, for a second cause. A follower of that region became a member, and the head waited 6 s before it took its entries from there, as if the new member had a fault to live down. A new source in the same region now needs one check, which takes about 2 s.

**Cost.** A follower may return to a source after 3 s, where it waited 5 s, but only if its present parent is late.

**Test.** `TestT8ShardsShareWhatAFarStandbySendsAfterAFailover` in `internal/lab/sim`.
