package control

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// An etcd that is not embedded records no restarts (S10), so the nodes do that for it. They
// examine each member on every new connection, and most members before a swap.

// runPrefix holds the last run of each outside member, by address.
const runPrefix = keyPrefix + "runs/"

var errUnexamined = errors.New("too few members of the control store have been checked for a restart")

// run tells one process of an outside member from another, and from its own past.
type run struct {
	Start  float64       `json:"start"`  // By its wall clock, so it moves if that is set. Zero if it tells none.
	Behind time.Duration `json:"behind"` // How far that clock has been behind a node's, at most.
	waited time.Duration // For the answer, which leaves Behind that uncertain.
}

// continues reports that the member cannot have gone back since it was found as earlier.
func (r run) continues(earlier run) bool {
	return r.Start != 0 && r.Start == earlier.Start && r.Behind-r.waited <= earlier.Behind+maxLostTime+dateGrain
}

// examiner is the side of an endpoint that keeps swaps from a member whose restart is not
// recorded. It is the endpoint's credentials.PerRPCCredentials, since gRPC calls those once
// it has chosen the connection.
type examiner struct {
	clock     steadyClock
	dials     atomic.Int64
	connected chan struct{} // Gets a value for each new connection.
	turn      sync.Mutex    // Held during an examination.
	last      atomic.Pointer[examination]
}

// examination is one that has passed.
type examination struct {
	dial    int64 // It speaks for this connection only.
	at      time.Time
	outside bool
}

// swapping marks a context whose transactions are swaps.
type swapping struct{ mostExamined bool }

// passed returns the last examination of the present connection, or nil.
func (x *examiner) passed() *examination {
	if last := x.last.Load(); last != nil && last.dial == x.dials.Load() {
		return last
	}
	return nil
}

func (x *examiner) RequireTransportSecurity() bool { return false }

func (x *examiner) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	if swap, ok := ctx.Value(swapping{}).(swapping); ok {
		if last := x.passed(); last == nil || last.outside && !swap.mostExamined {
			return nil, status.Error(codes.Unavailable, errUnexamined.Error())
		}
	}
	return map[string]string{callerTimeKey: strconv.FormatInt(x.clock.now().UnixMilli(), 10)}, nil
}

// keepExamining records a restart while the nodes that can vouch for it still run.
func (e *endpoint) keepExamining(ctx context.Context) {
	var again <-chan time.Time
	for pause := minRetry; ; {
		select {
		case <-ctx.Done():
			return
		case <-e.examiner.connected:
			pause = minRetry
		case <-again:
		}
		if e.conn.GetState() == connectivity.Idle { // Its next connection is examined.
			continue
		}
		if again = time.After(examineEvery); e.examine(ctx) != nil {
			again, pause = time.After(pause), min(2*pause, examineTimeout)
		}
	}
}

func embedded(e *endpoint) bool {
	last := e.examiner.passed()
	return last != nil && !last.outside
}

// mayBeOutside reports that this client has to record the store's restarts, as far as it knows.
func (p *pool) mayBeOutside() bool {
	return p.options.Examines && !slices.ContainsFunc(p.all(), embedded)
}

// beforeSwap returns the context for a swap. An outside member that ran on may have formed a
// quorum with others that have gone back, so it takes most of them, as in a rollCall.
func (p *pool) beforeSwap(ctx context.Context) (context.Context, error) {
	if !p.options.Examines {
		return ctx, nil
	}
	endpoints := p.all()
	if slices.ContainsFunc(endpoints, embedded) {
		return context.WithValue(ctx, swapping{}, swapping{}), nil
	}
	p.noteCall()
	results := make(chan error, len(endpoints))
	for _, e := range endpoints {
		go func() { results <- e.examine(ctx) }()
	}
	var failures []error
	for answered := range endpoints {
		if err := <-results; err != nil {
			failures = append(failures, err)
		}
		if most := 2*(answered+1-len(failures)) > len(endpoints); most || slices.ContainsFunc(endpoints, embedded) {
			return context.WithValue(ctx, swapping{}, swapping{mostExamined: most}), nil
		}
	}
	return nil, errors.Join(append(failures, errUnexamined)...)
}

// examine returns once any restart of the member is recorded.
func (e *endpoint) examine(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, examineTimeout)
	defer cancel()
	x := e.examiner
	x.turn.Lock()
	defer x.turn.Unlock()
	last := x.passed()
	if last != nil && time.Since(last.at) < examinedFor {
		return nil
	}
	next, err := examination{dial: x.dials.Load(), at: time.Now(), outside: true}, error(nil)
	if last == nil || !last.outside {
		next.outside, err = e.greet(ctx)
	}
	if err == nil && next.outside {
		err = e.recordRun(ctx, last != nil)
	}
	if err == nil {
		x.last.Store(&next)
	}
	return err
}

// greet tells the member the time, and reports whether it is an outside one.
func (e *endpoint) greet(ctx context.Context) (outside bool, err error) {
	var header metadata.MD
	_, err = grpc_health_v1.NewHealthClient(e.conn).Check(ctx, &grpc_health_v1.HealthCheckRequest{}, grpc.Header(&header))
	if err != nil && status.Code(err) != codes.Unimplemented {
		return false, fmt.Errorf("control store at %s: %w", e.addr(), err)
	}
	return len(header.Get(embeddedKey)) == 0, nil
}

// recordRun stores a new Restart unless the store knows this run of the member. If the member
// tells nothing of its run, every new connection counts as one.
func (e *endpoint) recordRun(ctx context.Context, sameConnection bool) error {
	found, err := e.readRun(ctx)
	if err != nil {
		return fmt.Errorf("control store at %s: %w", e.addr(), err)
	}
	key := runPrefix + e.addr()
	reply, err := e.commit(ctx, txn{then: []clientv3.Op{clientv3.OpGet(key)}})
	if err != nil {
		return err
	}
	var known run
	stored := entryOf(reply.Responses[0])
	if _ = json.Unmarshal(stored.GetValue(), &known); found.continues(known) || found.Start == 0 && sameConnection {
		return nil
	}
	value, _ := json.Marshal(found) // It holds only finite numbers.
	restart := clientv3.OpPut(restartKey, rand.Text())
	// If another node has just stored a run, it has stored a Restart with it.
	_, err = e.commit(ctx, txn{
		when: []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(key), "=", stored.GetModRevision())},
		then: []clientv3.Op{clientv3.OpPut(key, string(value)), clientv3.OpTxn([]clientv3.Cmp{missing(layoutKey)}, nil, []clientv3.Op{restart})},
	})
	return err
}

// readRun asks for the member's metrics, which is the only place where etcd tells of its start.
// It returns the zero run if the address takes a connection and serves none.
func (e *endpoint) readRun(ctx context.Context) (run, error) {
	start, err := e.readGauge(ctx, "process_start_time_seconds")
	if err != nil || start == (gauge{}) {
		return run{}, err
	}
	return run{Start: start.value, Behind: e.examiner.clock.at(start.answered).Sub(start.date), waited: start.answered.Sub(start.asked)}, nil
}
