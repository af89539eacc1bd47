# An archiver ends if its bucket refuses its key for a minute

Status: open.

**Found by** the comparison of the manual with its earlier promises. It is the cost of [the fix for expired tokens](archiver-outlives-its-token.md). Release `c8817e44` promised that an archiver waits out any failure of the storage.

**How it shows.** A bucket says for over a minute that a good key is unknown, or that its signature is wrong. The archiver ends with an error. With no supervisor it stays down, and the archive then gets a gap.
It also ends if [a file that it cannot replace](lost-claim-stops-the-archive-for-good.md) is deleted.

**Why it stays.** A key that was withdrawn gets the same answers, and only a new process can get another. Waiting would leave that archive behind for good, even under a supervisor. Reading the credentials again from a file would keep both, and has not been tried.

**Test.** `TestAnArchiverWaitsOutARefusalOfItsKey` is expected to fail. It has a second in place of the minute, and requires that a new archiver starts afterwards.
