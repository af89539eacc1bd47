# A read behind a script or KEYS took effect before it

Status: fixed.

The testers of connections, of tokens and of the record found it, and so did the review. A writer raised one counter and then another, in two shards. A pipeline read the second by `KEYS`, or by a script
that did not declare it, and then the first by `GET`. It found the second ahead, in up to 99% of the pipelines with a long script and in one of 400 with a short one.

The linearizable reads of a pipeline share one instant, and those behind a read that may show something newer are made again. Four functions dated a read, each by the versions of the keys that it names.
A script's other keys and the keys of a listing have no row there. Only the function for turns knew that of pages.

Each read is now put as findings (`resp/readdates.go`), by the one function that knows which reads show more than their rows. Those are dated by their position. `resp/readorder.go` alone uses the dates to place a read.
So a pipeline with such a read needs one more round if anything in that shard was written during the first. Other reads cost the same.

`TestAReadBehindAScriptIsRepeatedIfThatSawALaterWrite` and `TestAReadOfKeysThatItDoesNotNameIsDatedByItsPosition` show it.
