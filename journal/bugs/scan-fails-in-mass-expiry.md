# Scans fail for as long as a mass expiry of their tag lasts

Status: open.

**Found by** the tester of the fixes for clients.

**How it shows.** When 900,000 keys of one tag expired together, `CS.SCAN` got `STALE` for about 20 s on a busy machine. Reads of single keys went on.

**Cause.** No read shows a key after its deadline, and none hides one whose delete is not logged. A scan therefore waits for the deletes of all the due keys before its first live one. The fault came with that rule, and the wrong answer before it was worse.

**What is left.** A scan asks only for the deletes of its own page. Asking for a thousand at a time would shorten the wait, but not to one commit. One commit needs an entry that deletes all that is due by a time, which released nodes cannot apply. Leaving the due rows out of a page would let a copy with a slower clock show them again.

**Test.** `TestAScanIsAnsweredDuringAMassExpiry`.
