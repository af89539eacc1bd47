# A passing refusal by a bucket ended a command

Status: fixed.

**Found by** the tester who compared the code with the services that it relies on.

**How it showed.** A new archiver exited when its first segment got 409. `SlowDown` for 8 s ended a backup, and so did a lost answer to the last step of an upload in parts.

**Cause.** Only the S3 client repeated requests, for about 5 s, and not after 409 or `NoSuchUpload`.

**Fix.** Every call to a bucket is repeated for a minute while its failure may pass. A server that has never answered gets 5 s, since its address may be wrong.

**Cost.** A lasting outage is reported after a minute. The archiver's `/readyz` and lag still show it after 10 s.

**Test.** `TestPassingFailuresAreWaitedOut`.
