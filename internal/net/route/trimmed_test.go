package route

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// trimmedCluster has more nodes than one pass of a read tries, and every log is trimmed.
func trimmedCluster(t *testing.T) *fakeCluster {
	f := newFakeClusterOf(t, smallGroup+3)
	for _, n := range f.nodes {
		n.behave(refusing(wire.Trimmed))
	}
	return f
}

func feed() *wire.Request { return &wire.Request{Verb: wire.Follow, MaxAge: shard.MaxAge, After: 5} }

func TestFeedFindsTheOnlyLogThatHoldsItsPosition(t *testing.T) {
	for i := range smallGroup + 3 {
		f := trimmedCluster(t)
		f.nodes[i].heal()
		if got := must(t, f.dial(t, Options{}), feed()); got != f.nodes[i].id {
			t.Errorf("%s answered, want %s", got, f.nodes[i].id)
		}
	}
}

func TestFeedIsTrimmedOnlyIfTheLogsSaySo(t *testing.T) {
	for _, test := range []struct {
		stale []int
		want  wire.Code
	}{{nil, wire.Trimmed}, {[]int{1}, wire.Unavailable}, {[]int{7}, wire.Trimmed}} {
		t.Run(fmt.Sprint(test.stale), func(t *testing.T) {
			t.Parallel()
			f, timeout := trimmedCluster(t), patient
			for _, i := range test.stale {
				f.nodes[i].behave(refusing(wire.Stale))
				timeout = 2 * time.Second
			}
			result := f.dial(t, Options{}).Do(t.Context(), feed(), Plan{Timeout: timeout})
			wantCode(t, result, test.want)
			if waited := result.Err.Cause != nil; waited != (test.stale != nil) {
				t.Errorf("got %v; only a copy that has not answered is worth the whole timeout", result.Err)
			}
		})
	}
}

func TestAFeedThatIsCutShortIsNotTrimmed(t *testing.T) {
	f := trimmedCluster(t)
	f.nodes[7].behave(silent)
	r := f.dial(t, Options{})
	id, ended := begin(r, feed(), Plan{Timeout: time.Minute})
	eventually(t, "all others have said that they lack the position", func() bool {
		r.mu.Lock()
		defer r.unlock()
		s := r.calls.get(id).search
		return s != nil && len(s.lacking) == len(f.nodes)-1
	})
	r.Cancel(id, context.DeadlineExceeded)
	wantCode(t, <-ended, wire.Unavailable)
}

func TestFeedsAreCountedApartFromOtherCalls(t *testing.T) {
	f := newFakeCluster(t)
	for _, n := range f.nodes {
		n.behave(func(req *wire.Request, _ *wire.Response) bool { return !req.Verb.IsFeed() })
	}
	r := f.dial(t, Options{})
	for range maxFeeds {
		begin(r, feed(), Plan{Node: "n7", Timeout: time.Minute})
		if r.lastID.Load()%1024 == 0 { // A silent connection would be dropped.
			r.Do(t.Context(), get("k"), Plan{Node: "n7"})
		}
	}
	wantCode(t, r.Do(t.Context(), feed(), Plan{}), wire.Overloaded)
	must(t, r, get("k"))
}
