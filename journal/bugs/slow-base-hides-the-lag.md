# An archiver that was slow over a base called itself ready

Status: fixed before any release.

A base holds the writes from before it began, and perhaps some later ones. The first base of a shard, or that after a gap, set the log's end to the time at which it was stored.
So an archiver that froze or waited for its storage during a base showed a lag of 6 ms while it lacked a write from 1.5 s before, and `/readyz` passed. `restore --check` would have said that it "has every write through" that later time.
If the nodes had trimmed their logs meanwhile, the alert dated the gap too late as well. No restore to a moment was wrong, since none uses a base from before it was stored.

Now the log's end is the time at which the base began. `TestABaseDoesNotVouchForTheTimeThatItTook` shows it.
