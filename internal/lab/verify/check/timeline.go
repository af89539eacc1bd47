package check

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

const (
	maxBuckets    = 300
	minBucketSpan = 250 * time.Millisecond
)

// Spread summarises the durations in one bucket. All are zero if it has none.
type Spread struct{ P50, P99, Max time.Duration }

// Bucket summarises the operations that began in one stretch of time.
type Bucket struct {
	Write, Read, Lag Spread
	Answered, Failed int // LOCAL reads aside, which are aimed at broken nodes.
}

// Timeline is the course of one recording.
type Timeline struct {
	history.Header
	Span    time.Duration // Of each bucket.
	Buckets []Bucket
	Events  []history.Event
}

func newTimeline(h *history.History) Timeline {
	var end history.Time
	for i := range h.Ops {
		end = max(end, h.Ops[i].End)
	}
	t := Timeline{Header: h.Header, Span: max(minBucketSpan, end/maxBuckets), Events: h.Events}
	t.Buckets = make([]Bucket, end/t.Span+1)
	samples := make([]struct{ write, read, lag []time.Duration }, len(t.Buckets))
	for i := range h.Ops {
		op := &h.Ops[i]
		bucket, s, took := &t.Buckets[op.Start/t.Span], &samples[op.Start/t.Span], op.End-op.Start
		switch {
		case op.Is(history.LagProbe):
			s.lag = append(s.lag, took) // A refusal counts as the time that it took.
		case op.Is(history.Local|history.Final) || op.Is(history.Piped) || op.Kind == history.Feed || op.Kind == history.Dump:
		case !succeeded(op):
			bucket.Failed++
		case op.Kind.Writes():
			bucket.Answered++
			s.write = append(s.write, took)
		default:
			bucket.Answered++
			s.read = append(s.read, took)
		}
	}
	inParallel(len(samples), func(i int) {
		b, s := &t.Buckets[i], samples[i]
		b.Write, b.Read, b.Lag = spread(s.write), spread(s.read), spread(s.lag)
	})
	return t
}

func spread(samples []time.Duration) Spread {
	if len(samples) == 0 {
		return Spread{}
	}
	slices.Sort(samples)
	return Spread{P50: samples[len(samples)/2], P99: samples[len(samples)*99/100], Max: samples[len(samples)-1]}
}
