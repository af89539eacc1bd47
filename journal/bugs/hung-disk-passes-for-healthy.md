# A follower whose disk hung passed for healthy

Status: fixed.

**Found by** the tester of the operator's tools, on real processes.

**How it showed.** On four hosts, at 60 small writes a second, the follower's syncs hung. After 90 s `status` still said "Healthy", and `cascade_disk_stalled_seconds` was 0.
`waves` gave out the primary, and writes stopped for its whole reboot, 15.3 s.

**Cause.** A disk counted as behind only once its backlog had outgrown its memory, which a light load is slow to reach. And `waves` took any copy that served reads for a disk that could confirm writes.

**Fix.** A node also reports one sync of its log that has lasted 3 s. `status`, the dashboard and the metric show it, and `waves` counts no disk that is full or behind as a reserve.
The measure is the age of one sync, so a slow disk that finishes its syncs is not named, however busy it is. It is a field apart from `Stalled`, on which a primary and `recover` act, so no decision of the protocol changes.
It is read when asked for, because the loop that measures free space may hang with the disk.

**Limit.** A disk that is given nothing to write is not tested. It is named about 4 s after the first write. `/readyz` still passes, since the node serves reads.

**Test.** `TestStatusTellsOfADiskThatHasStalled` and `TestADiskThatIsFullOrBehindIsNoReserve`.
