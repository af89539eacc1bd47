package route

import (
	"context"
	"testing"

	"github.com/cascade-kv/cascade/internal/wire"
)

// The nodes have restarted since the client last asked, so they keep no changes. One of them is silent.
func TestHomesNeedOnlyOneNodesAnswer(t *testing.T) {
	f := newFakeClusterOf(t, smallGroup)
	for i, n := range f.nodes {
		n.behave(func(req *wire.Request, response *wire.Response) bool {
			if req.Verb == wire.Revise {
				response.Refusal = *wire.Refuse(wire.Trimmed, "no changes are kept")
			}
			return req.Verb != wire.Revise || i != 1
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), DefaultTimeout)
	defer cancel()
	if _, err := f.dial(t, Options{}).Homes(ctx, "", Plan{Timeout: patient}); err != nil {
		t.Error(err)
	}
}
