# Writes that failed or changed nothing counted as writes

Status: fixed.

A look at the dashboard in a browser found it. A loop of `HINCRBY` on a string showed 10,533 writes a second, and a hot shard with no hot key. Pipelined `INCR`s that failed counted about eight times each, reads inside a transaction counted as writes, and a `SADD` that added nothing made a hot key.

The count was taken from the request. Only the sample of hot keys looked at the outcome, and it knew no command of collections.

Both now use one rule, which says for each op how its result shows a change. A `ZADD` always counts, since its result does not tell.

**Cost.** Each write has one more small allocation, and a pass over its outcome. That was not measured. Requests that change nothing no longer show in the latency of writes.

`TestOnlyChangesCountAsWrites` shows it.
