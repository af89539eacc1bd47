package route

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/wire"
)

// turningAway refuses the connection itself.
func turningAway(_ *wire.Request, response *wire.Response) bool {
	*response = wire.Response{Refusal: *wire.Refuse(wire.NoAuth, "the token is not valid")}
	return true
}

func TestOneNodesDenialDoesNotSpeakForTheCluster(t *testing.T) {
	for _, req := range []*wire.Request{get("k"), feed(), put("k")} {
		f := newFakeCluster(t)
		r := f.dial(t, Options{Prefer: "n3"})
		r.mu.Lock()
		first := r.wayOf(req.Shard).ID
		if r.unlock(); req.IsRead() {
			first = "n3"
		}
		for _, n := range f.nodes {
			if n.id == first {
				n.behave(turningAway)
			}
		}
		if result := r.Do(t.Context(), req, Plan{}); result.Err != nil {
			t.Errorf("verb %d got %v", req.Verb, result.Err)
		}
	}
}

func TestACallEndsOnceSeveralNodesDenyItsClient(t *testing.T) {
	for req, want := range map[*wire.Request]wire.Code{get("k"): wire.NoAuth, feed(): wire.NoAuth, put("k"): wire.Unknown} { // These nodes read the write first.
		f := newFakeClusterOf(t, smallGroup+3)
		r := f.dial(t, Options{})
		for _, n := range f.nodes {
			n.behave(turningAway)
		}
		began := r.now()
		if wantCode(t, r.Do(t.Context(), req, Plan{}), want); r.now().Sub(began) >= DefaultTimeout {
			t.Errorf("verb %d waited for its whole timeout", req.Verb)
		}
	}
}
