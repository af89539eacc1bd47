package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestFollowersAskASlowStoreLess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const asks = 30
		var takes time.Duration
		var failure error
		reads, follows := 0, true
		p := &polling{
			canWait: func([]shard.Config) bool { return follows },
			read: func(context.Context, []shard.Config) ([]shard.Config, error) {
				reads++
				time.Sleep(takes)
				return nil, failure
			},
		}
		want := func(when string, least, most int) {
			t.Helper()
			reads = 0
			for range asks {
				_, _ = p.call(t.Context(), nil)
				time.Sleep(3 * time.Second)
			}
			if reads < least || reads > most {
				t.Errorf("%s: %d of %d reads were sent", when, reads, asks)
			}
		}
		want("a quick store", asks, asks)
		takes, failure = 2*slowRead, errors.New("no answer")
		want("a silent store", asks, asks)
		failure = nil
		want("a slow store", 3, asks/4)
		follows = false
		want("a member", asks, asks)
		takes, follows = 0, true
		want("a store that recovers", asks/3, asks)
		want("one that has recovered", asks, asks)
	})
}
