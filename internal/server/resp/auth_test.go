package resp

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/route"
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
		_, addr := f.serve(t, Options{Authorize: withoutTerms(func(string) auth.Access {
			if withdrawn.Load() {
				return left
			}
			return auth.ReadWrite
		})})
		c := dial(t, addr)
		c.play("AUTH token => +OK")
		c.playAtOnce("SET a 1 => +OK\n" + script)
		if left == auth.None {
			c.play("GET a => -NOAUTH ...") // A client may send this one again.
		}
	}
}

// stranger is a Router whose requests to the shard of "a" meet a node that does not know its token.
type stranger struct{ Router }

func (s stranger) Do(ctx context.Context, req *wire.Request, plan route.Plan) route.Result {
	if req.Shard == shardOfA {
		return route.Result{Err: &route.Error{Refusal: *errBadToken}}
	}
	return s.Router.Do(ctx, req, plan)
}

func TestARefusalOfAGatewaysOwnTokenIsAnOutage(t *testing.T) {
	f := newFake()
	_, addr := f.serve(t, Options{Gateway: true, Router: stranger{f}})
	dial(t, addr).playAtOnce(`
		CS.ORDER ALL => +OK
		INCR b => :1
		GET a => -UNAVAILABLE ...credentials...
		INCR a => -UNAVAILABLE ...credentials...
		INCR b => -UNAVAILABLE not attempted...`)
}

func TestARefusedExecEndsItsTransaction(t *testing.T) {
	for _, end := range []string{"EXEC", "DISCARD"} {
		var revoked atomic.Bool
		_, addr := newFake().serve(t, Options{Authorize: withoutTerms(func(token string) auth.Access {
			if token == "old" && revoked.Load() {
				return auth.None
			}
			return auth.ReadWrite
		})})
		c := dial(t, addr)
		c.play("AUTH old => +OK\nMULTI => +OK\nSET a 1 => +QUEUED")
		revoked.Store(true)
		time.Sleep(2 * reviewInterval)
		c.play(end + " => -NOAUTH ...\nAUTH new => +OK\nGET a => $-1")
	}
}

// withoutTerms returns an Options.Authorize for tokens that have only an access.
func withoutTerms(accessOf func(token string) auth.Access) func(string) *auth.Rights {
	return func(token string) *auth.Rights { return accessOf(token).Rights() }
}
