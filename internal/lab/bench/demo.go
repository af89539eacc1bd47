package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// Demo runs light traffic against the cluster at addr until ctx ends, and
// prints a line a second to w. A wrong answer ends it with an error.
func Demo(ctx context.Context, addr string, credentials *auth.Credentials, w io.Writer) error {
	err := demo(ctx, addr, credentials, w)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func demo(ctx context.Context, addr string, credentials *auth.Credentials, w io.Writer) error {
	l, err := Start(ctx, addr, Options{
		Workload: Plain, Seed: rand.Uint64(), Duration: time.Second,
		Keys: 1000, ValueBytes: 200, WriteRate: 200, ReadRate: 2000, prefix: "demo", Credentials: credentials,
	})
	if err != nil {
		return err
	}
	defer l.Close()
	for period := l.Open(Focus{}); ; {
		if err := clock.Sleep(ctx, period.opened+time.Second-l.now()); err != nil {
			return err
		}
		next := l.Open(Focus{})
		f, err := period.Figures(ctx)
		if err != nil {
			return err
		}
		if wrong := l.Wrong(); wrong.Count > 0 {
			return fmt.Errorf("a wrong answer: %s", wrong.Examples[0])
		}
		fmt.Fprintln(w, demoLine(f))
		period = next
	}
}

func demoLine(f Figures) string {
	line := fmt.Sprintf("%4.0f writes/s, durable in %v | %5.0f reads/s from %d nodes in %v",
		f.Writes.PerSecond, f.Writes.Latency.P50, f.Reads.PerSecond, len(f.readsByNode), f.Reads.Latency.P50)
	if f.Lag.Whole.Count > 0 {
		line += fmt.Sprintf(" | lag %v, p99 %v", f.Lag.Whole.P50, f.Lag.Whole.P99)
	}
	if failed := f.Reads.Failed + f.Writes.Failed; failed > 0 {
		line += fmt.Sprintf(" | %d failed", failed)
	}
	return line + " | every answer checked"
}
