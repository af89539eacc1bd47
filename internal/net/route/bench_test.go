package route

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func (f *fakeCluster) frames() (sum int64) {
	for _, n := range f.nodes {
		sum += n.frames.Load()
	}
	return sum
}

func BenchmarkClosedLoop(b *testing.B) {
	for _, callers := range []int{1, 4, 32, 256} {
		b.Run(fmt.Sprint(callers), func(b *testing.B) {
			f := newFakeCluster(b)
			r, req := f.dial(b, Options{}), get("k")
			var started atomic.Int64
			var running sync.WaitGroup
			var next ReceiverFunc
			next = func(*Result) {
				if started.Add(1) > int64(b.N) {
					running.Done()
				} else {
					r.Submit(req, Plan{}, next)
				}
			}
			b.ReportAllocs()
			b.ResetTimer()
			running.Add(callers)
			for range callers {
				next(nil)
			}
			running.Wait()
			b.ReportMetric(float64(b.N)/float64(f.frames()), "reads/frame")
		})
	}
}

// BenchmarkOpenLoop times random arrivals from their scheduled start. Each
// iteration is one second, and a fault strikes the reader halfway through it.
func BenchmarkOpenLoop(b *testing.B) {
	faults := map[string]func(*fakeNode){"healthy": func(*fakeNode) {}, "killed": (*fakeNode).kill, "frozen": func(n *fakeNode) { n.behave(silent) }}
	for _, name := range []string{"healthy", "killed", "frozen"} {
		for _, rate := range []int{500, 5000, 100_000} {
			b.Run(fmt.Sprint(name, "/", rate), func(b *testing.B) {
				var took []time.Duration
				var frames int64
				for b.Loop() {
					f := newFakeCluster(b)
					took = append(took, openLoop(b, f, rate, faults[name])...)
					frames += f.frames()
				}
				slices.Sort(took)
				b.ReportMetric(float64(frames)/float64(b.N), "frames/s")
				for name, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "p99.9-ms": 0.999} {
					b.ReportMetric(took[int(share*float64(len(took)))].Seconds()*1000, name)
				}
			})
		}
	}
}

func openLoop(b *testing.B, f *fakeCluster, rate int, fault func(*fakeNode)) []time.Duration {
	r, req := f.dial(b, Options{Prefer: "n3"}), get("k")
	must(b, r, req)
	took := make([]time.Duration, rate)
	var running sync.WaitGroup
	running.Add(rate)
	next := time.Now()
	for i := range rate {
		if i == rate/2 {
			go fault(f.nodes[3])
		}
		next = next.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(rate)))
		start := next
		for time.Now().Before(start) { // Sleeping would bunch the arrivals.
			continue
		}
		r.Submit(req, Plan{}, ReceiverFunc(func(result *Result) {
			if took[i] = time.Since(start); result.Err != nil {
				b.Error(result.Err)
			}
			running.Done()
		}))
	}
	running.Wait()
	return took
}

// BenchmarkTakeover reports the time from a takeover to the end of a waiting write.
func BenchmarkTakeover(b *testing.B) {
	for name, takeover := range map[string]time.Duration{"killed": 20 * time.Millisecond, "frozen": 600 * time.Millisecond} {
		b.Run(name, func(b *testing.B) {
			var gaps []time.Duration
			for b.Loop() {
				f := newFakeCluster(b)
				r := f.dial(b, Options{})
				must(b, r, put("k"))
				if f.nodes[0].behave(silent); name == "killed" {
					f.nodes[0].kill()
				}
				_, done := begin(r, put("k"), Plan{})
				time.Sleep(takeover + rand.N(slowWrite))
				f.elect(2, "n1", "n2")
				start := time.Now()
				if result := <-done; result.Err != nil {
					b.Fatal(result.Err)
				}
				gaps = append(gaps, time.Since(start))
			}
			b.ReportMetric(slices.Max(gaps).Seconds()*1000, "worst-ms")
		})
	}
}
