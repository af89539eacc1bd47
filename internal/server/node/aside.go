package node

import (
	"context"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
)

// aside implements replica.Aside with one goroutine.
type aside struct {
	due  *replica.Applier // Set by this step. The engine's lock guards it.
	wake chan *replica.Applier
}

func (a *aside) StartApplying(applier *replica.Applier) { a.due = applier }

// take ends a step. Its result goes to start once the engine is unlocked, since waking a thread takes a system call.
func (a *aside) take() (due *replica.Applier) {
	due, a.due = a.due, nil
	return due
}

func (a *aside) start(due *replica.Applier) {
	if due == nil {
		return
	}
	select {
	case a.wake <- due:
	default:
	}
}

// run leaves what it has not begun when ctx ends. The log has those entries.
func (a *aside) run(ctx context.Context) {
	for {
		select {
		case applier := <-a.wake:
			applier.Run()
		case <-ctx.Done():
			return
		}
	}
}
