package resp

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestATokenStopsInTheMiddleOfItsPipeline(t *testing.T) {
	for left, script := range map[auth.Access]string{
		auth.None:     "GETSET a 2 => -NOPERM the token was withdrawn...\nGET a => -NOPERM the token was withdrawn...\nSET b 1 => -NOPERM the token was withdrawn...\nPING => -NOPERM the token was withdrawn...",
		auth.ReadOnly: "GETSET a 2 => -NOPERM ...\nGET a => '1'\nSET b 1 => -NOPERM ...",
	} {
		var withdrawn atomic.Bool
		f := newFake()
		f.intercept = func(*wire.Request) *wire.Refusal {
			withdrawn.Store(true)
			time.Sleep(graceTime)
			return nil
		}
		_, addr := f.serve(t, Options{Authorize: func(string) auth.Access {
			if withdrawn.Load() {
				return left
			}
			return auth.ReadWrite
		}})
		c := dial(t, addr)
		c.play("AUTH token => +OK")
		c.playAtOnce("SET a 1 => +OK\n" + script)
		if left == auth.None {
			c.play("GET a => -NOAUTH ...") // A client may send this one again.
		}
	}
}
