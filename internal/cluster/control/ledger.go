package control

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

var errAltered = errors.New("its keys do not read as they were stored")

// ledger holds the checksums that etcd's database lacks. It takes them from each change as that is applied,
// and compares them with each answer, with the whole database now and then, and with the other members'.
type ledger struct {
	server  atomic.Pointer[etcdserver.EtcdServer]
	altered chan struct{} // Gets a value when an audit fails.

	mu      sync.RWMutex
	keys    map[string]imprint // As of the last tally. Nil until the database has been read.
	tallies tallies
	moved   chan struct{} // Closed at the next change. Nil while the ledger does not follow the database.
}

func newLedger(checked tallies) *ledger {
	return &ledger{tallies: checked, altered: make(chan struct{}, 1)}
}

// allKeys reads the database as of a revision, or its latest for zero. It returns nil if it cannot.
func allKeys(ctx context.Context, server *etcdserver.EtcdServer, revision int64) *mvcc.RangeResult {
	return whileOpen(ctx, server, func() *mvcc.RangeResult {
		found, err := server.KV().Range(ctx, []byte{0}, []byte{}, mvcc.RangeOptions{Rev: revision})
		if err != nil {
			return nil
		}
		return found
	})
}

func imprintsOf(found *mvcc.RangeResult) (keys map[string]imprint, sum checksum) {
	keys = make(map[string]imprint, len(found.KVs))
	for _, kv := range found.KVs {
		key := imprintOf(kv)
		keys[string(kv.Key)], sum = key, sum+key.sum()
	}
	return keys, sum
}

// keep follows the database until ctx ends, or returns errAltered.
func (l *ledger) keep(ctx context.Context, server *etcdserver.EtcdServer) (err error) {
	l.server.Store(server)
	ctx, failed := context.WithCancel(ctx)
	defer failed()
	retry(ctx, func() {
		if err = l.follow(ctx, server); err != nil {
			failed()
		}
	})
	return err
}

// follow returns nil if it must begin again, as when a snapshot from the leader has replaced the database.
func (l *ledger) follow(ctx context.Context, server *etcdserver.EtcdServer) error {
	database, found := server.Backend(), allKeys(ctx, server, 0)
	if found == nil {
		return nil
	}
	keys, sum := imprintsOf(found)
	l.mu.Lock()
	l.keys, l.tallies = keys, append(l.tallies.upTo(found.Rev-1), tally{found.Rev, sum})
	l.moved = make(chan struct{})
	l.mu.Unlock()
	defer l.stopFollowing()
	changes := server.KV().NewWatchStream()
	defer changes.Close()
	_, err := changes.Watch(ctx, 0, []byte{0}, []byte{}, found.Rev+1)
	for err == nil {
		var next mvcc.WatchResponse
		select {
		case <-ctx.Done():
			return nil
		case <-l.altered:
			err = errAltered
		case next = <-changes.Chan():
		}
		if next.CompactRevision != 0 || server.Backend() != database {
			l.forget()
			return nil
		}
		l.enter(next.Events)
	}
	return err
}

func (l *ledger) stopFollowing() {
	l.mu.Lock()
	defer l.mu.Unlock()
	close(l.moved)
	l.moved = nil
}

func (l *ledger) forget() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keys, l.tallies = nil, nil
}

// enter takes whole revisions, which is how etcd hands them out.
func (l *ledger) enter(events []*mvccpb.Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, event := range events {
		key := string(event.Kv.Key)
		next := tally{event.Kv.ModRevision, l.tallies.last().Sum - l.keys[key].sum()}
		if delete(l.keys, key); event.Type == mvccpb.Event_PUT {
			l.keys[key] = imprintOf(event.Kv)
		}
		next.Sum += l.keys[key].sum()
		l.tallies = append(l.tallies.upTo(next.Revision-1), next)
	}
	l.tallies = l.tallies[max(0, len(l.tallies)-keptTallies):]
	if l.moved != nil {
		close(l.moved)
		l.moved = make(chan struct{})
	}
}

// await returns once the ledger has entered a revision, or does not follow the database.
func (l *ledger) await(ctx context.Context, revision int64) error {
	for {
		l.mu.RLock()
		reached, moved := l.tallies.last().Revision, l.moved
		l.mu.RUnlock()
		if reached >= revision || moved == nil {
			return nil
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// asOf returns the last tally up to a revision, or the zero one.
func (l *ledger) asOf(revision int64) tally {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.tallies.upTo(revision).last()
}

func (l *ledger) latest() tally { return l.asOf(math.MaxInt64) }

// audit reads every key, and reports false if they are certainly not what was stored.
func (l *ledger) audit(ctx context.Context) bool {
	server, want := l.server.Load(), l.latest()
	if server == nil || want == (tally{}) {
		return true
	}
	found := allKeys(ctx, server, want.Revision)
	if found == nil {
		return true
	}
	_, sum := imprintsOf(found)
	if sum != want.Sum {
		signal(l.altered)
	}
	return sum == want.Sum
}

func (l *ledger) keepAuditing(ctx context.Context) {
	for clock.Sleep(ctx, auditEvery) == nil {
		l.audit(ctx)
	}
}

// keepSaving leaves the tallies for the next start, for the last time when ctx ends. After a failure, the earlier ones still hold.
func (l *ledger) keepSaving(ctx context.Context, save func(tallies) error) {
	var saved tally
	for running := true; running; {
		if running = clock.Sleep(ctx, saveTalliesEvery) == nil; l.latest() == saved {
			continue
		}
		l.mu.RLock()
		all := slices.Clone(l.tallies)
		l.mu.RUnlock()
		if save(all) == nil {
			saved = all.last()
		}
	}
}

// intercept withholds an answer that has a damaged key. The caller then asks another member.
func (l *ledger) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	reply, err := serve(ctx, request)
	t, _ := reply.(*etcdserverpb.TxnResponse)
	// The ledger hears of a change just after etcd can serve it, and cannot judge that key meanwhile.
	if err := l.await(ctx, t.GetHeader().GetRevision()); err != nil {
		return nil, err
	}
	if l.doubtsAny(t) && !l.audit(ctx) {
		return nil, status.Error(codes.Unavailable, errDamagedDatabase.Error())
	}
	return reply, err
}

func (l *ledger) doubtsAny(reply *etcdserverpb.TxnResponse) bool {
	return slices.ContainsFunc(reply.GetResponses(), func(op *etcdserverpb.ResponseOp) bool {
		return slices.ContainsFunc(op.GetResponseRange().GetKvs(), l.doubts) || l.doubtsAny(op.GetResponseTxn())
	})
}

// doubts also holds for a sound key that has just been deleted, so an audit has the last word.
func (l *ledger) doubts(kv *mvccpb.KeyValue) bool {
	got := imprintOf(kv)
	l.mu.RLock()
	defer l.mu.RUnlock()
	want, known := l.keys[string(kv.Key)]
	if !known {
		return l.keys != nil && got.revision <= l.tallies.last().Revision
	}
	return got.revision == want.revision && (got.head != want.head || len(kv.Value) > 0 && got.value != want.value)
}
