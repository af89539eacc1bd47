package resp

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// jobKind says how a lane runs a job.
type jobKind uint8

const (
	plainRead   jobKind = iota // Reads step.keys, perhaps in one request with its neighbours.
	plainWrite                 // Writes step.ops, perhaps in one entry with its neighbours.
	ownEntry                   // Writes step.ops in an entry of their own, since the reply shows its position.
	ownRequest                 // Sends request, a read, by itself.
	atomicSteps                // Runs transaction, whose ops are in step.ops if it writes.
)

// job is a command that has to wait for something. It touches one shard.
type job struct {
	kind        jobKind
	shard       shard.ID
	at          offset // Of its command.
	step        step
	id          shard.RequestID // The caller's own, or zero.
	request     *wire.Request
	onlyLocal   bool
	transaction *transaction // Set also if a plainWrite does all of it.
	result      result

	linearizable  bool // It is a plainRead at age 0.
	showsPosition bool // Its reply does, so it cannot be read within an entry: see runTogether.
	recent        bool // See markRecent.
}

// keys returns the keys of a read.
func (j *job) keys() [][]byte {
	if j.kind == ownRequest {
		return j.request.Keys
	}
	return j.step.keys
}

// rows returns how many values, at most a megabyte each, the job may come to hold.
func (j *job) rows() int {
	switch {
	case j.transaction != nil:
		return len(j.transaction.fetches)
	case j.kind == ownRequest:
		return max(len(j.request.Keys), 2) // A page ends soon after its first megabyte.
	}
	return len(j.step.keys)
}

func (j *job) writes() bool {
	return j.kind == plainWrite || j.kind == atomicSteps || j.kind == ownEntry
}

// changes reports whether the job may change data, as a transaction of reads does not.
func (j *job) changes() bool { return len(j.step.ops) > 0 }

// adds reports whether a full disk might refuse the job.
func (j *job) adds() bool { return slices.ContainsFunc(j.step.ops, shard.Op.Adds) }

// strict reports that the job may not start before those of other shards have ended.
// Any other can be run early, and again if that turns out to matter.
func (j *job) strict() bool {
	return j.writes() || j.linearizable || j.kind == ownRequest && (j.request.MaxAge == 0 || j.request.Verb == wire.Follow)
}
