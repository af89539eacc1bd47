# A script that reads a large hash logs an error

Status: fixed.

**Found by** the [check of the promises](../final-check-of-libraries-and-fleet.md), in the nodes' logs. Every reply was right.

**How it shows.** Give a hash 400 fields of 300 bytes, and run `EVAL_RO "return redis.call('HGETALL', KEYS[1])" 1 key`. The node logs `a script has met a bug in Cascade, and has had no effect` as an error, with `slice bounds out of range [1:0]`. It does so for every such call.

**Cause.** A read's first try may take 64 KiB. When a walk passes that, `state.View` notes the error and ends the walk, but the command's runner has not stopped. `HGETALL` has already written the hash's size, so the script gets a reply with fewer fields than it announces, and `readReply` panics.
The interpreter catches that. The view's error discards the try, and the second one answers.

**The fix.** A walk whose view has failed stops the runner, so the script gets no reply. That also covers a collection that has changed under the view.

**Test.** `TestAScriptThatOutgrowsItsFirstTryMeetsNoBug`.
