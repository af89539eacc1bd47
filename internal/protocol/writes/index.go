package writes

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
)

// Nearly all writes have new ids, and need only a proof of that. So where writes wait, a first index has only the
// last exactSpan, which holds those that were under way, and a sieve of the rest. The whole one follows at leisure.
const exactSpan shard.LogTime = 5000

// loading is a new member's index of receipts while it is being read from the state (W2). That is a job,
// so neither the index nor the steps wait for each other. See journal/index-after-a-restart.md.
type loading struct {
	hurried bool

	// These are the job's own, until it is done.
	receipts
	last        shard.Receipt // The newest that it has.
	sieveBefore shard.LogTime
	sieving     bool
}

// Index is a copy's memory of the request ids of its recent writes (W2). Only a member keeps one.
type Index struct {
	node   *Node
	host   *replica.Host
	copy   *replica.Copy
	needed func() bool

	receipts *receipts // Set from soon after it is needed.
	loading  *loading  // Set until then.
	term     *Term     // Set while the copy leads.

	reservedBytes int // For the outcomes of the term's entries that are not yet applied.
	restingBytes  int // What the node counts for it while it gets no ticks.
}

// NewIndex returns a copy's index, which is empty until Load. needed reports that the copy should have one.
func (n *Node) NewIndex(c *replica.Copy, needed func() bool) Index {
	return Index{node: n, host: n.host, copy: c, needed: needed}
}

// Ready reports that the index can judge a write with a new id.
func (x *Index) Ready() bool { return x.receipts != nil }

// Lacking reports that the index is needed, and is not whole.
func (x *Index) Lacking() bool {
	return (x.receipts == nil || !x.receipts.older.empty()) && x.needed()
}

// Load starts on an index that is Lacking, if it has not yet. leading says that writes wait for it, or soon will.
func (x *Index) Load(leading bool) {
	awaited := leading && x.receipts == nil
	if x.loading == nil {
		l := new(loading)
		if awaited {
			_, now := x.host.State.Applied(x.copy.ID)
			l.sieving, l.sieveBefore = true, now-min(now, exactSpan)
		}
		x.startJob(l)
	}
	if awaited {
		x.hurry()
	}
}

func (x *Index) hurry() {
	if l := x.loading; l != nil && !l.hurried {
		l.hurried = true
		x.host.Jobs.HurryJob(x.copy.ID)
	}
}

// awaitedBy reports that only the whole index can answer a write, and then hurries that.
func (x *Index) awaitedBy(w *shard.Write) bool {
	if x.receipts.settles(w) {
		return false
	}
	if x.Lacking() {
		x.Load(true)
	}
	x.hurry()
	return true
}

// settles reports that a write's answer depends on no receipt that was only sieved. An inquiry's may depend on any.
func (r *receipts) settles(w *shard.Write) bool {
	mayRepeat := func(part shard.Part) bool { return r.older.mayHave(part.ID) }
	return r.older.empty() || !r.older.mayHave(w.ID) && !slices.ContainsFunc(w.Parts, mayRepeat) && w.Asked() == nil
}

// Forget empties the index, because the state has been replaced or the copy is a member no more.
func (x *Index) Forget() {
	if x.loading != nil {
		x.host.Jobs.StopJob(x.copy.ID)
	}
	x.receipts, x.loading = nil, nil
}

// Applied takes the entries just applied.
func (x *Index) Applied(entries []shard.Entry) {
	if x.receipts == nil {
		return
	}
	for _, e := range entries {
		x.keep(e.Receipt())
	}
}

// Warm is a hint that the index is about to be used.
func (x *Index) Warm() {
	prefetch.Object(x.receipts)
	prefetch.Object(x.term)
}

func (x *Index) startJob(l *loading) {
	state, id := x.host.State, x.copy.ID
	x.loading, l.hurried = l, false
	x.host.Jobs.StartJob(id, replica.Job{
		Piece: func() bool {
			more, err := l.readPage(state, id)
			return more && err == nil // finish meets the error again.
		},
		Done: func() { x.finish(l) },
	})
}

// finish adds what was applied since the job's last page. From here on, Applied keeps the index whole.
func (x *Index) finish(l *loading) {
	if x.loading != l {
		return
	}
	x.loading = nil
	if !x.Lacking() {
		return
	}
	x.copy.Settle()
	switch more, err := l.readPage(x.host.State, x.copy.ID); {
	case x.host.Fail(err):
	case more:
		hurried := l.hurried
		x.startJob(l)
		if hurried {
			x.hurry()
		}
	default:
		x.receipts, l.addedAt = &l.receipts, x.host.Awake()
	}
}

func (l *loading) readPage(state replica.State, id shard.ID) (more bool, _ error) {
	if l.sieving {
		if more, err := state.RequestsAfter(id, &l.last, l.sieveBefore, l.older.add); more || err != nil {
			return more, err
		}
		l.sieving = false
	}
	return state.ReceiptsAfter(id, l.last, func(r shard.Receipt) {
		l.add(r, 0)
		l.last.Position, l.last.Time = r.Position, r.Time
	})
}
