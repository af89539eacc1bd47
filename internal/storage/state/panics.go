package state

import (
	"fmt"
	"runtime/debug"
)

// endOnPanic is deferred by the reads that a command makes. A node survives a panic in a command. But one within such a
// read may have left a shard locked, and the node would hang. So that panic is raised again where nobody recovers it.
func endOnPanic() {
	if cause := recover(); cause != nil {
		go panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
		select {}
	}
}
