package route

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/wire"
)

func TestARouterKeepsNoMoreBytesInFlightThanItIsGiven(t *testing.T) {
	const valueBytes = 64 << 10
	f := newFakeCluster(t)
	r := f.dial(t, Options{CallBytes: valueBytes * 3 / 2})
	for _, n := range f.nodes {
		n.behave(silent)
	}
	req := put("k")
	req.Write.Ops[0].Value = make([]byte, valueBytes)
	begin(r, req, Plan{})
	wantCode(t, r.Do(t.Context(), req, Plan{}), wire.Overloaded)
}
