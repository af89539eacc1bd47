# An archiver ends if its bucket refuses its key for a minute

Status: fixed.

**Found by** the comparison of the manual with its earlier promises. It is the cost of [the fix for expired tokens](archiver-outlives-its-token.md). Release `c8817e44` promised that an archiver waits out any failure of the storage.

**How it shows.** A bucket says for over a minute that a good key is unknown, or that its signature is wrong. The archiver ends with an error. With no supervisor it stays down, and the archive then gets a gap.
It also ends if [a file that it cannot replace](lost-claim-stops-the-archive-for-good.md) is deleted.

**Cause.** A key that was withdrawn gets the same answers, and only a new process could get another. Waiting would have left that archive behind for good, even under a supervisor.

**Fix.** The key can be in the file that Amazon's tools read, which is read for each request. An archiver with such a key waits out any refusal, and is not ready meanwhile. A file that is empty or half written leaves the last key in use.
With a key in the environment it still ends, since that is the only way to another key, and supervisors rely on it.

**Test.** `TestAnArchiverWaitsOutARefusalOfItsKey` has a second in place of the minute. It used to have its key in the environment. It now has it in a file, rotates it, and also checks the archive.
