package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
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

// wantIndex starts on the index of a member that lacks it. A primary's writes wait for
// it, and so will those of a restarted member that takes over.
func (s *Set) wantIndex() {
	if !s.lacksIndex() {
		return
	}
	awaited := s.receipts == nil && (s.recovery != nil || s.copy.Config().Primary() == s.host.Self)
	if s.loading == nil {
		l := new(loading)
		if awaited {
			_, now := s.host.State.Applied(s.copy.ID)
			l.sieving, l.sieveBefore = true, now-min(now, exactSpan)
		}
		s.load(l)
	}
	if awaited {
		s.hurryIndex()
	}
}

func (s *Set) hurryIndex() {
	if l := s.loading; l != nil && !l.hurried {
		l.hurried = true
		s.host.Jobs.HurryJob(s.copy.ID)
	}
}

// awaitsIndex reports that only the whole index can answer a write, and then hurries that.
func (s *Set) awaitsIndex(w *shard.Write) bool {
	if s.receipts.settles(w) {
		return false
	}
	s.wantIndex()
	s.hurryIndex()
	return true
}

// settles reports that a write's answer depends on no receipt that was only sieved. An inquiry's may depend on any.
func (r *receipts) settles(w *shard.Write) bool {
	mayRepeat := func(part shard.Part) bool { return r.older.mayHave(part.ID) }
	return r.older.empty() || !r.older.mayHave(w.ID) && !slices.ContainsFunc(w.Parts, mayRepeat) && w.Asked() == nil
}

// lacksIndex includes a restarted member, whose recovery mostly waits for others.
func (s *Set) lacksIndex() bool {
	return (s.receipts == nil || !s.receipts.older.empty()) && (s.copy.IsMember() || s.recovery != nil) && !s.copy.Frozen()
}

func (s *Set) forgetReceipts() {
	if s.loading != nil {
		s.host.Jobs.StopJob(s.copy.ID)
	}
	s.receipts, s.loading = nil, nil
}

func (s *Set) load(l *loading) {
	state, id := s.host.State, s.copy.ID
	s.loading, l.hurried = l, false
	s.host.Jobs.StartJob(id, replica.Job{
		Piece: func() bool {
			more, err := l.readPage(state, id)
			return more && err == nil // finishIndex meets the error again.
		},
		Done: func() { s.finishIndex(l) },
	})
}

// finishIndex adds what was applied since the job's last page. From here on, Applied keeps the index whole.
func (s *Set) finishIndex(l *loading) {
	if s.loading != l {
		return
	}
	if s.loading = nil; !s.lacksIndex() {
		return
	}
	switch more, err := l.readPage(s.host.State, s.copy.ID); {
	case s.host.Fail(err):
	case more:
		s.load(l)
		s.wantIndex()
	default:
		s.receipts, l.addedAt = &l.receipts, s.host.Awake()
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
