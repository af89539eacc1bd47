# A panic within the state's own reads ends the node

Status: open.

It was left over from [the fix that confines a panic to its request](malformed-read-kills-every-copy.md). No request is known to cause such a panic, and only an injected fault has shown it.

The state's reads unlock without `defer`, so a recovered panic could leave a shard locked. A hung node is worse than a dead one, and so `endOnPanic` ends the process. A fix needs each read to release its locks, pins and iterators on a panic, and has not been tried.

`TestAPanicWithinAReadFailsOnlyItsRequest` shows it with a file whose read panics.
