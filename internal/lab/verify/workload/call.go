package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

const (
	// attemptTimeout outlasts the second that a LOCAL read may take.
	attemptTimeout = 1500 * time.Millisecond
	// settleFor is how long a write is repeated. It stays well inside the two
	// minutes for which a shard remembers a request id.
	settleFor  = time.Minute
	retryPause = 20 * time.Millisecond
)

// driver makes single attempts through one interface, and fills in the op's
// position and items.
type driver interface {
	get(ctx context.Context, op *history.Op) error
	scan(ctx context.Context, op *history.Op, p page) error
	write(ctx context.Context, op *history.Op, requestID string) error
}

// dialler is a driver that loses its connection with an attempt that runs out of time.
type dialler interface {
	// reach makes the connection for an op's next attempt. Each dial has attemptTimeout to itself.
	reach(ctx context.Context, op *history.Op) error
}

var errMalformed = errors.New("malformed reply")

func malformed(format string, args ...any) error {
	return fmt.Errorf("%w: %s", errMalformed, fmt.Sprintf(format, args...))
}

// resultOf classifies one attempt. Only the words that promise "nothing was
// written" make a write Refused.
func resultOf(op *history.Op, err error) history.Result {
	is := func(kinds ...error) bool {
		for _, kind := range kinds {
			if errors.Is(err, kind) {
				return true
			}
		}
		return false
	}
	switch {
	case err == nil:
		return history.OK
	case is(errMalformed, cascade.ErrInvalid, cascade.ErrTooLarge): // The workload sends no bad input.
		return history.Malformed
	case is(cascade.ErrConflict):
		if len(op.Items) == 0 || op.Items[0].Action != history.Expected {
			return history.Malformed
		}
		return history.Conflict
	case !op.Kind.Writes() || is(cascade.ErrUnavailable, cascade.ErrOverloaded, cascade.ErrNoAuth, cascade.ErrNoPerm):
		return history.Refused
	}
	return history.Unknown
}

// finish stamps an op with its outcome.
func (r *Recorder) finish(op *history.Op, err error) {
	op.End, op.Result, op.Error = r.Now(), resultOf(op, err), ""
	if err != nil {
		op.Error = err.Error()
	}
}

// attempt runs and records an op that is tried once, and reports its success.
func (r *Recorder) attempt(ctx context.Context, op *history.Op, timeout time.Duration, do func(context.Context) error) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	r.Begin(op)
	r.finish(op, do(ctx))
	r.Record(op)
	return op.Result == history.OK
}

// manner says how a write treats an unknown outcome.
type manner struct {
	firstTimeout time.Duration // A tiny one causes an unknown outcome without any fault.
	abandon      bool          // Leave it unknown.
	repeatAnyway bool          // Act as if the first reply had been lost.
}

// write runs and records a write, repeating it under one request id until its
// outcome is known.
func (r *Recorder) write(ctx context.Context, d driver, op *history.Op, m manner) {
	id := r.newRequestID()
	_, goClient := d.(*goDriver)
	if goClient && m.abandon && !m.repeatAnyway {
		id = "" // Only a write without a name can be refused for good, which is to be checked too.
	}
	try := func(op *history.Op, timeout time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		r.finish(op, d.write(ctx, op, id))
	}
	r.Begin(op)
	try(op, m.firstTimeout)
	for op.Result == history.Unknown && !m.abandon && r.Now()-op.Start < settleFor && ctx.Err() == nil {
		op.Flags |= history.Repeated
		if err := reach(ctx, d, op); err != nil {
			r.finish(op, err)
		} else {
			try(op, attemptTimeout)
		}
		if op.Result == history.Refused && !goClient {
			op.Result = history.Unknown // RESP's words speak of one attempt.
		}
		if op.Result == history.Unknown {
			Sleep(ctx, retryPause)
		}
	}
	if m.repeatAnyway && op.Result == history.OK {
		again := *op
		again.Items = slices.Clone(op.Items)
		try(&again, attemptTimeout)
		same := again.Position == op.Position && slices.Equal(again.Items, op.Items)
		if again.Result == history.Conflict || again.Result == history.OK && !same {
			op.Result = history.Reapplied
			op.Error = fmt.Sprintf("the repeat got %v at position %d, %v", again.Result, again.Position, again.Items)
		}
	}
	r.Record(op)
}

// reach comes before a repeat's time starts. The dials to a far region can take all of that,
// and the next repeat would then begin them anew.
func reach(ctx context.Context, d driver, op *history.Op) error {
	if d, dials := d.(dialler); dials {
		return d.reach(ctx, op)
	}
	return nil
}
