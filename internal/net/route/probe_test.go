package route

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAWriteOnADeadWayReportsThePrimarysRefusal(t *testing.T) {
	t.Parallel()
	f := newFakeClusterOf(t, 5)
	r := f.dial(t, Options{})
	var probes atomic.Int32
	f.nodes[0].behave(func(req *wire.Request, response *wire.Response) bool {
		if req.Verb == wire.Change {
			probes.Add(1)
			response.Refusal = *wire.Refuse(wire.Unavailable, "a write needs three disks")
		}
		return true
	})
	f.nodes[1].behave(refusing(wire.Unavailable))
	for _, n := range f.nodes[2:] {
		n.kill()
	}
	id, ended := begin(r, put("k"), Plan{Timeout: MaxWriteTimeout})
	eventually(t, "the primary has answered a probe", func() bool { return probes.Load() > 1 })
	r.Cancel(id, context.Canceled)
	result := <-ended
	if wantCode(t, result, wire.Unavailable); !strings.Contains(result.Err.Reason, "three disks") || result.Err.Node != "n0" {
		t.Errorf("got %v", result.Err)
	}
}
