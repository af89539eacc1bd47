# A failure during the rise of the feature level closes the way back

Status: open.

**Found by** the comparison of the manual with its earlier promises, as what is left of [a wider bug](way-back-closes-at-level-1.md).

**How it shows.** A node or a control member fails, or has a full disk, in the second in which the level rises. The old level stays in use until it is back or removed, and yet the old binary is refused. `status` says that the rise has begun. Nothing is lost.

**Why no fix keeps both.** The old binary is promised to start until the level rises, and to be refused by every folder once it has. It knows only its own folder, and those of several machines cannot change at one instant. So either some folder refuses it too early, or some folder admits it too late. The second could give it data that it would misread.

`cascade level hold` keeps the rise from beginning.

**Test.** `TestTheWayBackIsOpenUntilTheLevelHasRisen` is expected to fail.
