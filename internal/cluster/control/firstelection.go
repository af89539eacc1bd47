package control

import (
	"cmp"
	"context"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// After a loss of all power the store has no leader, and Raft's timers would find that out only after a second or two.
// They would also let any member win, or split the vote. So members show their logs when they check in, and the one
// whose log ranks highest stands for election as soon as its messages can reach a majority. That is usually the last leader.
//
// It does what its timer might have done, so Raft's safety is untouched. It stands only for the term after its last,
// so it deposes no leader that was elected meanwhile. If it fails, the timers follow as usual.

// streamAttach is how long etcd may take to use a stream that it has accepted.
const streamAttach = 5 * time.Millisecond

// logRank orders the members' logs as Raft does when it gives a vote.
type logRank struct {
	Term  uint64 `json:"term"` // Of the last entry.
	Index uint64 `json:"index"`
	// Stood says that the member has voted for itself in its last term, as a leader has.
	Stood  bool     `json:"stood,omitempty"`
	Member types.ID `json:"member"`
}

func (r logRank) outranks(other logRank) bool {
	if order := cmp.Or(cmp.Compare(r.Term, other.Term), cmp.Compare(r.Index, other.Index)); order != 0 {
		return order > 0
	}
	if r.Stood != other.Stood {
		return r.Stood
	}
	return r.Member > other.Member
}

// firstElection is a member's part in that.
type firstElection struct {
	rank   *logRank // Nil unless the member has checked in, and has got no commit.
	term   uint64   // In its folder.
	stands bool     // No log that it was shown outranks its own.

	mu      sync.Mutex
	readers map[types.ID]bool // The members that have opened a stream for this one's messages.
	opened  chan struct{}     // Signalled after each.
}

func newFirstElection() *firstElection {
	return &firstElection{readers: map[types.ID]bool{}, opened: make(chan struct{}, 1)}
}

// streamOpened notes that messages to another member now take half a trip. Without a stream each takes several.
func (e *firstElection) streamOpened(reader types.ID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.readers[reader] = true
	signal(e.opened)
}

func (e *firstElection) reachesMajority(server *etcdserver.EtcdServer) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	list, reached := votersOf(0, server.Cluster().Members()), 0
	for _, v := range list.Voters {
		if e.readers[v.ID] || v.ID == server.MemberID() {
			reached++
		}
	}
	return list.isMajority(reached)
}

// stand returns once the member has stood for election, has found that needless, or ctx has ended.
func (e *firstElection) stand(ctx context.Context, server *etcdserver.EtcdServer) {
	if !e.stands {
		return
	}
	for !e.reachesMajority(server) {
		select {
		case <-e.opened:
		case <-ctx.Done():
			return
		}
	}
	if clock.Sleep(ctx, streamAttach) != nil || !awaitReplay(ctx, server) || server.Lead() != raft.None {
		return
	}
	// Raft drops this message if the member has heard of a later term.
	self := uint64(server.MemberID())
	_ = server.Process(ctx, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &self, To: &self, Term: &e.term}) // The timers make up for a failure.
}
