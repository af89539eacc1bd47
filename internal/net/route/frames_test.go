// Go 1.26 can crash if timers of virtual time fire on several threads under the race detector.
// See journal/fair-runs.md.
//go:build !race

package route

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// newClass returns groups of one shard each, as many as a gateway serves in a large cluster. They share their members.
func newClass(t *testing.T, groups, followers int) *fakeCluster {
	f := newRegion(t, groups*followers)
	f.change(func(l *placement.Layout) {
		nodes, home := l.Groups[0].Nodes, l.Homes[0]
		l.Groups, l.Homes = nil, nil
		for own := range slices.Chunk(nodes[fakeMembers:], followers) {
			home.Group = placement.GroupID(len(l.Groups))
			l.Groups = append(l.Groups, placement.Group{Nodes: slices.Concat(nodes[:fakeMembers], own)})
			l.Homes = append(l.Homes, home)
		}
	})
	return f
}

// A gateway's callers are independent, and it or a follower now and then loses its processor for a moment.
func TestAGatewayOfManyGroupsFillsItsFramesThroughStalls(t *testing.T) {
	const (
		groups     = 16
		rate       = 62_500
		wakeEvery  = 250 * time.Microsecond
		stallEvery = 100 * time.Millisecond
		mostFrames = 0.13
		stall      = 30 * time.Millisecond
		stallOneIn = 500 // Of a follower's reads.
	)
	t.Parallel()
	for _, stalls := range []struct{ gateway, followers time.Duration }{{gateway: stall}, {followers: stall}} {
		synctest.Test(t, func(t *testing.T) {
			f := newClass(t, groups, 5)
			for _, n := range f.nodes {
				var reads atomic.Int64
				n.behave(func(*wire.Request, *wire.Response) bool {
					time.Sleep(20 * time.Microsecond)
					if reads.Add(1)%stallOneIn == 0 {
						time.Sleep(stalls.followers)
					}
					return true
				})
			}
			r, random := f.dial(t, Options{Region: "near"}), rand.New(rand.NewPCG(1, 2))
			var reading sync.WaitGroup
			done := ReceiverFunc(func(result *Result) {
				if result.Err != nil {
					t.Error(result.Err)
				}
				reading.Done()
			})
			framesPerRead := func(length time.Duration) float64 {
				req, before, reads := get("k"), r.Traffic().Frames, 0
				for due, end := time.Now(), time.Now().Add(length); due.Before(end); time.Sleep(wakeEvery) {
					if random.Int64N(int64(stallEvery/wakeEvery)) == 0 {
						time.Sleep(stalls.gateway)
					}
					for ; !due.After(time.Now()); due = due.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / rate)) {
						req.Keys[0] = strconv.AppendInt(req.Keys[0][:0], random.Int64(), 10)
						req.Shard = shard.Of(req.Keys[0], groups)
						reading.Add(1)
						r.Submit(req, Plan{}, done)
						reads++
					}
				}
				return float64(r.Traffic().Frames-before) / float64(reads)
			}
			framesPerRead(time.Second / 2)
			frames := framesPerRead(2 * time.Second)
			if frames > mostFrames {
				t.Errorf("with stalls of %+v, a read took %.3f frames", stalls, frames)
			}
			reading.Wait()
		})
	}
}
