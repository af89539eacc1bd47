package route

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// ErrClosed is the cause of every call that Close ends or that follows it.
var ErrClosed = errors.New("the client is closed")

// Error is why a call failed. For a write, every code but Unknown promises
// that no attempt of this call wrote anything, or ever will.
type Error struct {
	wire.Refusal
	Shard shard.ID
	Node  shard.NodeID // The node last tried, or empty if the call reached none.
	Cause error        // A context's or a connection's error, or nil.
}

// Error returns the code's word, the reason, and where it happened.
func (e *Error) Error() string {
	if e.Node == "" {
		return e.Refusal.Error()
	}
	return fmt.Sprintf("%s (shard %d, node %s)", e.Refusal.Error(), e.Shard, e.Node)
}

// Unwrap returns the cause.
func (e *Error) Unwrap() error { return e.Cause }

// Is matches the Word for e's code.
func (e *Error) Is(target error) bool { return target == Word(e.Code) }

// MayCommit begins the reason that MakeUnknown gives.
const MayCommit = "the write may or may not commit: "

// MakeUnknown withdraws the promise that nothing was written, and keeps the reason.
func (e *Error) MakeUnknown() {
	if e.Code != wire.Unknown {
		e.Code, e.Reason = wire.Unknown, MayCommit+e.Reason
	}
}

// Word is a code as a target for errors.Is.
type Word wire.Code

// Error returns the code's word.
func (w Word) Error() string { return wire.Code(w).String() }

func refuse(code wire.Code, format string, args ...any) *Error {
	return &Error{Refusal: *wire.Refuse(code, format, args...)}
}

// connectionError keeps the code of a node that turned the client itself away.
func connectionError(addr string, err error) *Error {
	failure := &Error{Refusal: wire.Refusal{Code: wire.Unavailable, Reason: fmt.Sprintf("cannot reach %s: %v", addr, err)}, Cause: err}
	if refusal, ok := errors.AsType[*wire.Refusal](err); ok && refusal.Code != wire.OK {
		failure.Refusal = *refusal
	}
	if refused, ok := errors.AsType[*link.RefusedError](err); ok {
		for _, code := range []wire.Code{wire.NoAuth, wire.NoPerm} {
			if reason, ok := strings.CutPrefix(refused.Reason, code.String()+" "); ok {
				failure.Refusal = wire.Refusal{Code: code, Reason: reason}
			}
		}
	}
	return failure
}
