package bench

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const (
	// wakeGap is the least time between two wake-ups of a stream. A request may
	// leave this much after its scheduled start, and the wait counts.
	wakeGap = 100 * time.Microsecond
	// partWakeGap takes its place on one of many machines, where a wake-up costs more, and
	// reads wait several times as long for their frame.
	partWakeGap = 500 * time.Microsecond
	// longestNap bounds how long a sparse stream takes to notice its end.
	longestNap = 100 * time.Millisecond
	// delaySampling records the send delay of one request in so many.
	delaySampling = 16
	// probeGap is the time between the writes of a dense probe, on average.
	probeGap = time.Millisecond
)

func (l *Load) newSource() *source { return &source{load: l, rng: l.newRand()} }

// startOpenLoops offers these rates until ctx ends. Pooled reads wait for their frames, and so get streams of their own.
func (l *Load) startOpenLoops(ctx context.Context, writes, reads float64, at aim) {
	var pooled float64
	if at.clients == nil {
		pooled = reads * l.opts.Pooled
	}
	l.startStreams(ctx, writes, reads-pooled, at, false)
	l.startStreams(ctx, 0, pooled, at, true)
}

// startStreams splits the rates among as few streams as will carry them.
func (l *Load) startStreams(ctx context.Context, writes, reads float64, at aim, onBeat bool) {
	rate := writes + reads/l.workload.readsPerDraw()
	threads := sendingThreads(writes, reads)
	if l.opts.CrowdOnly && !onBeat {
		threads *= crowdWeight
	}
	streams := math.Ceil(threads)
	for range int(streams) {
		s := l.newSource()
		s.aim, s.onBeat = at, onBeat
		l.running.Go(func() {
			s.stream(ctx, rate/streams, func() {
				if s.rng.Float64()*rate < writes {
					s.drawPooled()
					l.workload.write(s)
				} else {
					s.pooled = onBeat
					l.workload.read(s)
				}
			})
		})
	}
}

// drawPooled decides which way the next request takes.
func (s *source) drawPooled() {
	s.pooled = s.load.opts.Pooled > 0 && s.rng.Float64() < s.load.opts.Pooled
}

// leavesAt returns when a request should be submitted. All streams share one beat, so that their reads share frames.
func (s *source) leavesAt(due time.Duration) time.Duration {
	if s.onBeat {
		return (due + beat - 1).Truncate(beat)
	}
	return due
}

// stream calls send at random moments, rate times a second, until ctx ends. The
// schedule never slips: after a stall, the requests that were due leave late.
func (s *source) stream(ctx context.Context, rate float64, send func()) {
	alarm := clock.NewAlarm() // The lateness of a timer would be charged to every request.
	defer alarm.Close()
	advance := func() {
		s.due += time.Duration(min(s.rng.ExpFloat64()/rate, time.Hour.Seconds()) * float64(time.Second))
	}
	gap := wakeGap
	if s.load.region != "" {
		gap = partWakeGap
	}
	s.due = s.load.now()
	advance()
	sent := 0
	sendUntil := func(end time.Duration) {
		for ; s.due <= end; advance() {
			if sent++; sent%delaySampling == 0 {
				s.load.period.Load().recordSendDelay(s.load.now() - s.leavesAt(s.due))
			}
			send()
		}
	}
	for ctx.Err() == nil {
		woke := s.load.now()
		if s.onBeat { // A stream that is late must not keep the frames back for all that it has missed.
			s.load.pool.draw(func() { sendUntil(min(woke, s.due+longestDraw)) })
			runtime.Gosched()
		} else {
			sendUntil(min(woke, s.due+longestNap))
		}
		if nap := max(s.leavesAt(s.due), woke+gap) - s.load.now(); nap > 0 {
			alarm.Set(min(nap, longestNap))
			alarm.Wait()
		}
	}
}

// ProbeWrites writes densely to one shard until ctx ends, so that a gap in its
// acknowledgements is timed to about a millisecond.
func (l *Load) ProbeWrites(ctx context.Context, id shard.ID) {
	it := l.samples[id]
	if it.key == nil {
		return
	}
	s := l.newSource()
	l.running.Go(func() {
		s.stream(ctx, 1/probeGap.Seconds(), func() {
			c := s.newCall(it.slot)
			s.nearReader(c) // One busy client, so that the gap is the cluster's own.
			s.put(c, minValueBytes, shard.Op{})
		})
	})
}

// closedLoop sends its next request when the last has ended.
type closedLoop struct {
	ctx     context.Context
	source  *source
	send    func(*source)
	pending atomic.Int32 // Calls in flight, and one more while they are being sent.
	failed  atomic.Bool
}

func (l *Load) startClosedLoops(ctx context.Context, loops int, send func(*source)) {
	for range loops {
		loop := &closedLoop{ctx: ctx, source: l.newSource(), send: send}
		loop.source.loop = loop
		loop.next()
	}
}

func (c *closedLoop) next() {
	if c.ctx.Err() != nil {
		return
	}
	c.pending.Add(1)
	c.source.due = c.source.load.now()
	c.source.drawPooled()
	c.send(c.source)
	c.ended(false)
}

func (c *closedLoop) ended(failed bool) {
	if failed {
		c.failed.Store(true)
	}
	switch {
	case c.pending.Add(-1) > 0:
	case c.failed.Swap(false):
		time.AfterFunc(retryBackoff, c.next) // A refusal can be instant.
	default:
		c.next()
	}
}
