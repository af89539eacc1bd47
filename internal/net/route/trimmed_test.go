package route

import (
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
