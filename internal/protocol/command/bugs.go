package command

import (
	"fmt"
	"runtime/debug"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A request is evaluated before anything of it is logged, so a panic there has had no effect. It must not end the node,
// since a router would take the same request to each copy in turn. See journal/bugs/malformed-read-kills-every-copy.md.

// OnBug hears of a panic in the evaluation of a request, on any goroutine. If it is nil, the panic goes on.
type OnBug func(error)

// Catch is for a deferred call. After a panic it reports that, and calls fail.
func (report OnBug) Catch(fail func()) {
	if report == nil {
		return
	}
	if cause := recover(); cause != nil {
		report(fmt.Errorf("%v\n%s", cause, debug.Stack()))
		fail()
	}
}

var errBug = invalid("the request has met a bug in Cascade, and has had no effect; the node's log has the details")

func replyToBug() []byte {
	var o Writer
	o.Failure(errBug.Error())
	return o.Buf
}

// failedByBug is the outcome of a write whose op has panicked.
func failedByBug(op int) shard.Outcome {
	return shard.Outcome{Failure: shard.CommandFailed, Results: []int64{int64(op)}, Replies: [][]byte{replyToBug()}}
}
