# Feeds gave values that were older than `--erase-within`

Status: fixed.

**Found by** a review of the manual.

**How it showed.** A value was written and deleted, and the cluster was stopped for longer than the setting. Afterwards the tag's feed still gave the value.

**Cause.** A feed gave whatever the log had. Purges age the log by its addresses, so it keeps old entries for one more period after a stop, a full disk or a late catch-up.

**Fix.** A feed answers `TRIMMED` in place of a change whose date is older than the setting. It goes by the earliest time that the hosts' clocks allow, so one fast clock refuses nothing.

**Cost.** A consumer, or an archiver, that was behind during such a stop must start again from a scan. Entries from below feature level 3 have no date, and last until their purge.

**Test.** `TestAFeedGivesNothingOutdatedAfterAStop`.
