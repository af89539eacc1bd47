package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	client "github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/workload"
)

const (
	inboxUsers = 6
	// inboxCap members of this size make a sorted set large.
	inboxCap, inboxMemberBytes = 40, 60
)

// inbox is a capped sorted set and a count in a hash, which several users change together. Every
// answer has a position, so a replay of the writes gives the one state that each may show.
type inbox struct {
	index, counts string

	mu        sync.Mutex
	sightings []inboxSighting
	confirmed client.Position // The highest of any write.
}

// inboxSighting is an answer.
type inboxSighting struct {
	position client.Position
	added    *client.Scored  // Nil for a read.
	count    int64           // A write's sum.
	pops     int             // How many of the highest a write asked to pop.
	members  []client.Scored // What it popped, or all that a read found.
}

// useCollections keeps an inbox busy during one of the single faults.
func (n *nemesis) useCollections() {
	tag := string(n.newKey())
	in := &inbox{index: tag + "index", counts: tag + "counts"}
	running, stop := context.WithCancel(n.ctx)
	var users errgroup.Group
	for range inboxUsers {
		session, random := n.recorder.Client().NewSession(), rand.New(rand.NewPCG(n.Uint64(), 0))
		users.Go(func() error { return in.use(n.ctx, running, session, random) })
	}
	n.hold(300*time.Millisecond, time.Second)
	single[n.IntN(len(single))].play(n)
	stop()
	err := users.Wait()
	if err == nil {
		err = n.within(healLimit, func() error { return in.read(n.ctx, n.recorder.Client().NewSession(), 0) })
	}
	if n.expect("no read of a collection goes back, and every write to one is settled", err) {
		n.expect("a write to a collection applies once, and a read shows exactly its position", in.replay())
	}
}

var errWentBack = errors.New("a read went back")

func (in *inbox) use(ctx, running context.Context, session *client.Session, random *rand.Rand) error {
	for workload.Sleep(running, time.Duration(random.IntN(20))*time.Millisecond) {
		if random.IntN(2) == 0 {
			if err := in.write(ctx, session, random); err != nil {
				return err
			}
		} else if err := in.read(running, session, time.Duration(random.IntN(2))*5*time.Second); errors.Is(err, errWentBack) {
			return err
		}
	}
	return nil
}

// write repeats a batch under one request id until it knows the outcome. It takes some first answers for lost.
func (in *inbox) write(ctx context.Context, session *client.Session, random *rand.Rand) (err error) {
	id := fmt.Sprintf("%0*x", inboxMemberBytes, random.Uint64())
	s := inboxSighting{added: &client.Scored{Member: id, Score: float64(random.IntN(100))}, pops: random.IntN(5) / 4}
	lost := random.IntN(10) == 0
	for deadline := time.Now().Add(healLimit); time.Now().Before(deadline) && ctx.Err() == nil; workload.Sleep(ctx, pollPause) {
		var w client.Written
		w, err = session.Batch(ctx, client.HIncrByOp(in.counts, "sent", 1, client.RequestID(id)), client.ZAddOp(in.index, []client.Scored{*s.added}),
			client.ZRemRangeOp(in.index, client.ByRank(0, -inboxCap-1)), client.ZPopMaxOp(in.index, s.pops))
		if err == nil && !lost {
			s.position, s.count, s.members = w.Position, w.Results[0], w.Replies[3].Scored()
			in.note(s)
			return nil
		}
		lost = false
	}
	return fmt.Errorf("a write was never settled: %w", cmp.Or(err, context.DeadlineExceeded))
}

func (in *inbox) read(ctx context.Context, session *client.Session, maxAge time.Duration) error {
	in.mu.Lock()
	confirmed := in.confirmed
	in.mu.Unlock()
	size, err := session.HLen(ctx, in.counts, client.MaxAge(maxAge))
	if err != nil {
		return err
	}
	found, err := session.ZRange(ctx, in.index, client.ByRank(0, -1))
	if err != nil {
		return err
	}
	if in.note(inboxSighting{position: found.Position, members: found.Value}); found.Position < size.Position || maxAge == 0 && size.Position < confirmed {
		return fmt.Errorf("%w: %d had been confirmed, and reads then had the positions %d and %d", errWentBack, confirmed, size.Position, found.Position)
	}
	return nil
}

func (in *inbox) note(s inboxSighting) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.sightings = append(in.sightings, s); s.added != nil {
		in.confirmed = max(in.confirmed, s.position)
	}
}

func (in *inbox) replay() error {
	slices.SortFunc(in.sightings, func(a, b inboxSighting) int { // A position's write comes before its reads.
		return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(b.count, a.count))
	})
	var members []client.Scored
	var count int64
	for _, s := range in.sightings {
		want, what := members, "a read"
		if s.added != nil {
			members = append(members, *s.added)
			slices.SortFunc(members, func(a, b client.Scored) int {
				return cmp.Or(cmp.Compare(a.Score, b.Score), strings.Compare(a.Member, b.Member))
			})
			members, want = members[max(0, len(members)-inboxCap):len(members)-s.pops], members[len(members)-s.pops:]
			count, what = count+1, "write "+strconv.FormatInt(count+1, 10)
			if s.count != count {
				return fmt.Errorf("%s, at position %d, counted %d", what, s.position, s.count)
			}
		}
		if !slices.Equal(s.members, want) {
			return fmt.Errorf("%s, at position %d, returned %v and not %v", what, s.position, s.members, want)
		}
	}
	if count == 0 {
		return errors.New("nothing was written")
	}
	return nil
}
