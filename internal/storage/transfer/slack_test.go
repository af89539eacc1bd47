package transfer

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestACopyGoesAsFastAsItsReadersAllow(t *testing.T) {
	const least, most, mebibyte = 8, 64, 1 << 20
	synctest.Test(t, func(t *testing.T) {
		var slack *Slack
		var harmfulAbove, probes atomic.Int64
		slack = NewSlack(least*mebibyte, most*mebibyte, func() {
			if probes.Add(1); slack.pace.Load() > harmfulAbove.Load()*mebibyte {
				time.Sleep(lateProbe)
			}
		})
		ctx, stop := context.WithCancel(t.Context())
		done := make(chan struct{})
		go func() { slack.Run(ctx); close(done) }()
		throttle := NewThrottle(func(shard.ID) int64 { return slack.Pace() })
		for _, c := range []struct{ harmfulAbove, low, high int64 }{{most, most * 7 / 8, most}, {32, 16, 32}, {0, least - 1, least}} {
			harmfulAbove.Store(c.harmfulAbove)
			var copied int64
			for began := time.Now(); time.Since(began) < time.Minute; copied += pacedChunkBytes {
				_ = throttle.Wait(ctx, 0, pacedChunkBytes)
			}
			if got := copied / 60 / mebibyte; got < c.low || got > c.high {
				t.Errorf("%+v: copied %d MiB/s", c, got)
			}
		}
		time.Sleep(time.Minute)
		probes.Store(0)
		if time.Sleep(time.Minute); probes.Load() > 0 {
			t.Error("it probes while nothing is copied")
		}
		stop()
		<-done
	})
}
