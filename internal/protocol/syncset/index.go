package syncset

import (
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// loading is a new member's index of receipts while it is being read from the state (W2). That is a job,
// so neither the index nor the steps wait for each other. See journal/index-after-a-restart.md.
type loading struct {
	hurried bool

	// These are the job's own, until it is done.
	receipts
	last shard.Receipt // The newest that it has.
}

// wantIndex starts on the index of a member that lacks it. A primary's writes wait for
// it, and so will those of a restarted member that takes over.
func (s *Set) wantIndex() {
	if !s.lacksIndex() {
		return
	}
	if s.loading == nil {
		s.load(new(loading))
	}
	if l := s.loading; !l.hurried && (s.recovery != nil || s.copy.Config().Primary() == s.host.Self) {
		l.hurried = true
		s.host.Jobs.HurryJob(s.copy.ID)
	}
}

// lacksIndex includes a restarted member, whose recovery mostly waits for others.
func (s *Set) lacksIndex() bool {
	return s.receipts == nil && (s.copy.IsMember() || s.recovery != nil) && !s.copy.Frozen()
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
	return state.ReceiptsAfter(id, l.last, func(r shard.Receipt) {
		l.add(r, 0)
		l.last.Position, l.last.Time = r.Position, r.Time
	})
}
