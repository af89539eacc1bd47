package check

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// mayShareEntry reports whether two writes may have one position: a node merges plain SETs
// that are in flight together.
func mayShareEntry(a, b *fact) bool {
	inTurn := a.Result == history.OK && a.End < b.Start || b.Result == history.OK && b.End < a.Start
	return !inTurn && a.Node == b.Node && a.Kind == history.Put && b.Kind == history.Put && a.Via == history.Plain && b.Via == history.Plain
}

// landed reports whether a write is known to have taken effect.
func (f *fact) landed() bool { return f.mayApply() && (f.Result == history.OK || f.sighting != nil) }

// pipedKey is a key that only one write of one pipeline touches.
type pipedKey struct {
	tag  history.Tag
	slot history.Slot
}

// overdue is a write that took effect, and the first later one to be seen, if any was.
type overdue struct {
	write, later *fact
}

// checkPipelines requires that each pipeline took effect in the order sent.
func (r *run) checkPipelines() {
	pipelines, due := map[history.Session][]*fact{}, map[pipedKey]overdue{}
	for i := range r.facts {
		if f := &r.facts[i]; f.Is(history.Piped) {
			pipelines[f.Session] = append(pipelines[f.Session], f)
		}
	}
	for _, pipeline := range pipelines {
		r.checkPipeline(pipeline, due)
		r.count(PipelineOrder, len(pipeline))
	}
	for i := range r.facts {
		read := &r.facts[i]
		if read.Kind != history.Get || !read.answered() || len(read.Items) != 1 || read.Items[0].Value != history.Absent {
			continue
		}
		if d, owed := due[pipedKey{read.Tag, read.Items[0].Slot}]; owed {
			r.checkMiss(read, d)
		}
	}
}

// checkMiss judges a read that did not find a piped write.
func (r *run) checkMiss(read *fact, d overdue) {
	sameNode := read.Via == history.Plain && read.Node == d.write.Node
	switch {
	case d.later != nil && d.later.sighting.End < read.Start && (read.MaxAge == 0 || sameNode):
		r.fail(PipelineOrder, proof{d.write.Op, d.later.Op, d.later.sighting, read.Op}, "a write was missed after a later one had been seen")
	case sameNode && d.write.Result == history.OK && d.write.End < read.Start:
		r.fail(Sessions, proof{d.write.Op, read.Op}, "a node missed a write that it had acknowledged on another connection")
	}
}

// checkPipeline walks a pipeline from its end, and adds to due what its writes owe to readers.
func (r *run) checkPipeline(pipeline []*fact, due map[pipedKey]overdue) {
	var firstSeen *fact
	next, values := map[int]*fact{}, map[history.Value]*fact{} // Of the later writes. next is by shard.
	for _, f := range slices.Backward(pipeline) {
		if !f.Kind.Writes() {
			if write := values[f.Items[0].Value]; write != nil && f.answered() {
				r.fail(PipelineOrder, proof{f.Op, write.Op}, "a read showed a write that was sent after it")
			}
			continue
		}
		values[f.Items[0].Value] = f
		switch {
		case f.landed():
			due[pipedKey{f.Tag, f.Items[0].Slot}] = overdue{f, firstSeen}
		case firstSeen != nil && r.swept:
			r.fail(PipelineOrder, proof{f.Op, firstSeen.Op, firstSeen.sighting}, "what remains of a pipeline is not its beginning")
		}
		if shard := r.ShardOf[f.Tag]; f.placed() {
			if later := next[shard]; later != nil && later.least < f.least {
				r.fail(PipelineOrder, proof{f.Op, later.Op}, "a write is at position %d, and a later one at %d", f.least, later.least)
			}
			next[shard] = f
		}
		if f.sighting != nil && (firstSeen == nil || f.sighting.End < firstSeen.sighting.End) {
			firstSeen = f
		}
	}
}
