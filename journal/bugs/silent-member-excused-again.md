# A primary that becomes busy waits again for a member that it has found silent

Status: fixed.

**Found by** a trace of the crowd test in which the primary's region goes deaf.

**How it showed.** A far secondary took over after 3.3 s, but evicted the old primary only after 15.6 s. It had invited one recruit where it needed two, and stored a sync set that still waited for the deaf node.

**Cause.** Silence was judged afresh in each tick, and a busy node waits longer, counted from its own last delay and from the other's last frame. A takeover or a search makes a node busy, and a deaf member still sends frames.
So the member counted as sound again, and the recruit that was invited for it was dropped. That held for a secondary too.

**Fix.** A member that a primary has found silent stays so until it answers. A new primary starts with that verdict on a predecessor that it deposed for silence.

In the simulator, with ten seeds each, this is the time from when the primary became busy until writes resumed, rounded up:

| Deaf node | The primary's steps take up to | Before | After |
|---|---|---|---|
| The old primary | 400 ms | 1 to 8 s | 1 to 2 s |
| The old primary | 800 ms | 7 to 10 s | 2 to 3 s |
| The far secondary | 400 ms | 6 to 8 s in 27 runs of 30 | 1 to 2 s |

**Cost.** A member that was wrongly found silent, at the start of a busy spell, is replaced unless it answers before a recruit is ready.

**Test.** `TestAPrimaryThatBecomesBusyDoesNotWaitAgainForASilentMember`.
