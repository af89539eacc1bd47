# A backup to `s3://BUCKET/.` overwrote a finished one

Status: fixed.

**Found by** the tester who compared the code with the services that it relies on.

**How it showed.** A second backup to that place ended well, and replaced the first.

**Cause.** The names of files were cleaned, and the prefix of a listing was not, so the place looked empty.

**Fix.** The prefix is cleaned once. A new backup's manifest is also written only if there is none.

**Cost.** None.

**Test.** `TestAListingSeesFilesUnderAnyFormOfTheirPrefix`.
