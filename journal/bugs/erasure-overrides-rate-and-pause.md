# A long copy ignores `--rate` and a pause

Status: open.

**Found by** the comparison of the manual with its earlier promises. It is the cost of the fixes for [slow copies](slow-copy-outlasts-erasure.md) and [paused ones](paused-newcomer-keeps-deleted-data.md). Release `c8817e44` promised that both orders hold for any time.

**How it shows.** A shard's copy that has taken a sixth of `--erase-within`, which is 28 hours by default, goes on at full speed. After a pause of that length, a newcomer finishes the copies that it has begun. That can slow other requests.

**Why it stays.** An unfinished copy keeps values that have since been deleted, so the order and the erasure cannot both hold for good. Dropping the copy would keep both during a pause, at the price of copying it again, and has not been tried. Under a rate, the copy would then never end.

**Test.** `TestALongCopyKeepsToItsRate` is expected to fail. `TestAPausedNewcomerFinishesOnlyItsBegunCopyForErasure` bounds what a pause lets through.
