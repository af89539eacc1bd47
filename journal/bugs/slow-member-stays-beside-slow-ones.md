# A slow member stays beside others that are slow most of the time

Status: open.

This is what is left of [a wider miss](slow-secondary-stays.md). A member is evicted as slow only if it stands out for a third of the time. If the other members' disks are as slow for longer than that, it keeps its seat, and every write waits for it. A looser rule would evict members under overload, which hits each of them hardest in turn.

`TestASlowSecondaryLeavesBesideDisksThatAreOftenSlow` is expected to fail. It requires that the member leaves within 3 s once the others are quick.
