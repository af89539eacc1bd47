package sim

import (
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// pieceTime is the least that a piece of a job takes.
const pieceTime = 50 * time.Microsecond

// jobs implements replica.Jobs. A hurried one shares the machine evenly with the steps, as a thread would.
type jobs struct {
	replica.JobList
	process *process
	working bool
}

func (w *jobs) StartJob(id shard.ID, job replica.Job) {
	if w.JobList.StartJob(id, job); !w.working {
		w.working = true
		w.process.cluster.after(pieceTime, w.work)
	}
}

func (w *jobs) work() {
	p, c := w.process, w.process.cluster
	job, hurried := w.Next()
	if w.working = job != nil && p.alive(); !w.working {
		return
	}
	if p.paused {
		p.input(func() { c.after(pieceTime, w.work) })
		return
	}
	began := p.node.freeAt()
	if !job.Piece() {
		w.Remove(job)
		p.input(job.Done)
	}
	p.indexed = 0 // No step has waited for those.
	took := max(p.node.freeAt().sub(began), pieceTime)
	rest := replica.JobRest * took
	if hurried {
		rest = took
	}
	c.at(began.add(took+rest), w.work)
}

// freeAt returns when the node's processor will have done the work that it has been charged.
func (n *node) freeAt() moment {
	if n.machine == nil {
		return n.cluster.now
	}
	return max(n.machine.freeAt, n.cluster.now)
}
