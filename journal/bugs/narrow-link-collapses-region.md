# A region behind a nearly full link fetches the stream several times over

Status: open.

**Found by** the tester of the protocol's fixes. `7647529` does the same.

**How it shows.** Five followers were behind a link of 32 Mbit/s, and the writes took about 17 on the wire. After a cut of 2 s, all five still refused reads 45 s later. The stream had entered the region about 3.5 times.
On busy processors it also began with no cut. At 50 Mbit/s the region recovered within 5 s. No answer was wrong.

**Cause.** This is from the code and the logs, and is not proved. A queue on the shared link makes every parent look late. Followers then pull from standbys outside the region, and move there. Each adds a stream to the same link.

**What is left.** No fix was tried. A follower would have to see that a second source brought no gain, and then stop pulling for a while. That rule must not slow the repair after a head has really stalled.

**Test.** `TestT1ARegionBehindANarrowLinkRecoversFromAShortCut` is expected to fail.
