package resp

import (
	"context"
	"runtime"
	"sync"

	"github.com/cascade-kv/cascade/internal/shard"
)

// poolAbove is how many plain writes must be under way on the node before they look for company.
const poolAbove = 16

// pool merges the plain writes of different connections to one shard into one entry.
// The first writer lets whatever else is runnable go ahead, and then sends all that has
// joined. So nothing waits for the network or a timer, and the busier the node is, the
// less each write costs.
type pool struct {
	mu   sync.Mutex
	open *pooledWrite // Still takes writes, or is nil.
}

type pooledWrite struct {
	write  shard.Write
	bytes  int
	done   chan struct{}
	result result
}

// join returns the pooled write that the ops are now part of, and where they start in it.
// Whoever starts at zero must call sendPooled.
func (p *pool) join(ops []shard.Op, bytes int, urgent bool) (w *pooledWrite, first int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if w = p.open; w == nil || len(w.write.Ops)+len(ops) > shard.MaxBatchKeys || w.bytes+bytes > maxMergedBytes {
		w = &pooledWrite{done: make(chan struct{})}
		p.open = w
	}
	first = len(w.write.Ops)
	w.write.Ops, w.write.Urgent, w.bytes = append(w.write.Ops, ops...), w.write.Urgent || urgent, w.bytes+bytes
	return w, first
}

// sendPooled lets no more writes join w, and settles it.
func (b *backend) sendPooled(ctx context.Context, id shard.ID, w *pooledWrite) {
	p := &b.pools[id]
	p.mu.Lock()
	if p.open == w {
		p.open = nil
	}
	p.mu.Unlock()
	w.write.ID = b.newID(id)
	w.result = b.change(ctx, id, []shard.Write{w.write}, w.write.Urgent)[0]
	close(w.done)
}

// writePooled is write for the ops of plain commands, which show no position.
func (l *lane) writePooled(ctx context.Context, ops []shard.Op, bytes int) result {
	defer l.writers.Add(-1)
	if l.writers.Add(1) <= poolAbove {
		return l.write(ctx, shard.Write{Ops: ops})[0]
	}
	if refusal := l.obstacle(ctx); refusal != nil {
		return result{refusal: refusal}
	}
	w, first := l.pools[l.shard].join(ops, bytes, l.urgent)
	if first == 0 {
		runtime.Gosched()
		l.sendPooled(ctx, l.shard, w)
	}
	<-w.done
	r := w.result
	switch {
	case r.failure != shard.NoFailure && len(ops) < len(w.write.Ops):
		return l.write(ctx, shard.Write{Ops: ops})[0] // Nothing was written, perhaps through another's fault.
	case r.refusal == nil:
		r.numbers = r.numbers[first:][:len(ops)]
	}
	l.note(&r, []shard.RequestID{w.write.ID})
	return r
}
