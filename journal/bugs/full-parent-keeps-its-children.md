# A follower stayed beneath a parent that had paused for room

Status: fixed.

**Found by** the tester of recent fixes, beside [that for full followers](full-followers-hold-back-a-sound-one.md).

**How it showed.** Three of a far region's four followers filled their disks together. The fourth had room, and stayed with its paused parent for 7 to 8 s. It refused reads for 2 to 4 s, beside healthy members.

**Cause.** A paused copy refused only new children. It answered the pings of those that it had, and their standbys were full too. So they went through the long waits that keep a whole region from fetching one backlog.

**Fix.** A copy that has paused for room declines its children, with the message that a new one gets. They take the next source that will have them.

**Cost.** Children move even if the pause is brief, and return once the parent has been sound for 5 s.

**Test.** `TestAFollowerThatPausesForRoomSendsItsChildrenAway` in `internal/lab/sim`.
