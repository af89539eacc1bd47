# A summary hid a bad sector from its repair

Status: fixed, and never released.

**Found by** reading [the repair of a bad sector](k26-bad-sector.md) beside [the log's summaries](../log-summaries.md). Each had been tested without the other.

**How it showed.** A watch, a follower or the trimming read an old entry on a bad sector. The node started over, and waited until no sync set listed it. That start went on from a summary,
skipped the sector, and repaired nothing. The next such read ended the process, and each new run went the same way. Nothing was lost or wrong.

**Cause.** The log dropped its summaries only after a wrong checksum, and a bad sector is another error.

**Fix.** Either one drops them, so the next start reads the whole log.

**Test.** `TestABadSectorThatAStartSkipsIsRepairedOnceItIsRead`.
