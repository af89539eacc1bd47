package depot

import "time"

const (
	// maxStall ends a request that moves no byte.
	maxStall = time.Minute
	// patience is how long a call is repeated after its first failure.
	patience = time.Minute
	// firstPatience is for a server that has never answered, whose address may be wrong.
	firstPatience = 5 * time.Second
	retryPause    = 250 * time.Millisecond
	// abortLife is for deleting the parts of an upload that has failed or was interrupted.
	abortLife = 2 * time.Second
)
