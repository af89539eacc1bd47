# An archive had the rows of a new home, and not the home

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** The archiver was interrupted within a second of `homes add`. The restored cluster had a row under a tag that it could not give.

**Cause.** A segment took its homes from a layout that was up to a second older than its entries.

**Fix.** The archiver asks a node once a segment's entries are fixed. If none answers within a second, it still stores them, and the next segment brings the homes. An interrupt ends well only with an answer.

**Cost.** One trip to a node for each segment. A cluster that is lost for good within a second of `homes add` can still leave an archive without that home.

**Test.** `TestASegmentHasTheHomesOfItsEntries`.
