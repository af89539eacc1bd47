# A panic in a script was answered with `TOOLARGE`

Status: fixed.

**Found by** reading the day's fixes side by side.

**Cause.** The interpreter recovered a panic by itself, raised the alarm and stopped the request, as if that had passed its budget. So the user was told to make the script smaller.

**Fix.** The interpreter no longer recovers. The panic reaches [the same place as that of any command](malformed-read-kills-every-copy.md), and gets the same error.

**Test.** `TestAPanicEndsOnlyItsScript`.

**Cost.** Nothing.
