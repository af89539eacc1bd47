package node

import (
	"context"
	"runtime"

	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
)

// Long writes may take one processor in processorsPerLongWrite, but no more than maxLongWrites. Each may hold megabytes.
const (
	processorsPerLongWrite = 4
	maxLongWrites          = 4
)

// workers implements replica.Workers. Short work runs on the state's readers, of which there are many when the device is slow.
type workers struct {
	ctx   context.Context
	node  *node
	slots chan struct{} // One is taken for each long write.
}

func newWorkers(ctx context.Context, n *node) *workers {
	slots := min(max(1, runtime.NumCPU()/processorsPerLongWrite), maxLongWrites)
	return &workers{ctx: ctx, node: n, slots: make(chan struct{}, slots)}
}

func (w *workers) StartWork(work replica.Work) {
	if work.Long {
		w.node.tasks.Go(func() { w.runLong(work) })
		return
	}
	w.node.state.Fetch(work.Shard, work.Keys, func() {
		work.Run()
		go w.finish(work)
	})
}

func (w *workers) runLong(work replica.Work) {
	select {
	case w.slots <- struct{}{}:
	case <-w.ctx.Done():
		return
	}
	w.node.Threads.Waiting(true) // Unlike Busy, this keeps the added processor for the next one, which may come within a millisecond.
	work.Run()
	w.node.Threads.Waiting(false)
	<-w.slots
	w.finish(work)
}

func (w *workers) finish(work replica.Work) {
	w.node.engine.shareStep(0, func(*core.Core) (ops int) {
		work.Done()
		return 1
	})
}
