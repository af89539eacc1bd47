package resp

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

func TestAFollowersWrongClockDistortsNoLifetime(t *testing.T) {
	const year = 365 * 24 * time.Hour
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1, Faults: true})
	follower := cluster.Nodes[3]
	for _, step := range []time.Duration{year, -year} {
		follower.Kill() // Starting with the wrong time, it has no right one to carry on.
		if err := errors.Join(follower.SetFaults(fault.Rules{WallOffset: step}), follower.Restart(), cluster.WaitReady(t.Context())); err != nil {
			t.Fatal(err)
		}
		c := dial(t, follower.RESP)
		c.play(`SET k v EX 1000 => +OK
			EXPIRE k 500 GT  => :0
			EXPIRE k 2000 LT => :0
			EXPIRE k 2000 GT => :1
			EXPIRE k 1000 LT => :1`)
		var left int
		if _, err := fmt.Sscanf(c.do("TTL k"), ":%d", &left); err != nil || left < 900 || left > 1000 {
			t.Errorf("with the clock moved by %v, TTL gives %d of 1000 s: %v", step, left, err)
		}
	}
}
