package meter

import (
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

// buckets reach from a microsecond to about half a minute, two for each doubling.
const buckets = 50

// Histogram counts latencies. Bucket i holds those below Bound(i) that no earlier
// bucket does. Empty buckets at the end may be left out.
type Histogram []uint64

// Bound returns a bucket's upper bound: 1, 1.5, 2, 3, 4, 6 ... microseconds.
func Bound(bucket int) time.Duration {
	return time.Microsecond / 2 * time.Duration(2+bucket%2) << (bucket / 2)
}

func bucketOf(d time.Duration) int {
	halves := uint64(max(d, 0) / (time.Microsecond / 2))
	if halves < 2 {
		return 0
	}
	doublings := bits.Len64(halves) - 2
	return min(2*doublings+int(halves>>doublings)-1, buckets-1)
}

// Add merges another histogram into h.
func (h *Histogram) Add(other Histogram) {
	for i, n := range other[:min(len(other), buckets)] {
		if i == len(*h) {
			*h = append(*h, 0)
		}
		(*h)[i] += n
	}
}

// Count returns the number of latencies.
func (h Histogram) Count() (total uint64) {
	for _, n := range h {
		total += n
	}
	return total
}

// Quantile interpolates within a bucket. It returns zero for an empty histogram.
func (h Histogram) Quantile(q float64) time.Duration {
	rank, lower := q*float64(h.Count()), time.Duration(0)
	for i, n := range h {
		if n > 0 && rank <= float64(n) {
			return lower + time.Duration(math.Round(float64(Bound(i)-lower)*rank/float64(n)))
		}
		rank, lower = rank-float64(n), Bound(i)
	}
	return 0
}

// Since returns what h has gained over an earlier copy of itself.
func (h Histogram) Since(earlier Histogram) Histogram {
	gained, end := make(Histogram, len(h)), 0
	for i := range h {
		if gained[i] = h[i] - earlier[i]; gained[i] > 0 {
			end = i + 1
		}
	}
	return gained[:end]
}

// Latencies is a Histogram that is being filled. It is safe for concurrent use.
type Latencies struct {
	counts [buckets]atomic.Uint64
	micros atomic.Uint64 // Nanoseconds would overflow within a node's life.
}

// Add counts one latency.
func (l *Latencies) Add(d time.Duration) { l.add(d, 1) }

func (l *Latencies) add(d time.Duration, weight uint64) {
	l.counts[bucketOf(d)].Add(weight)
	l.micros.Add(uint64(max(d, 0).Round(time.Microsecond).Microseconds()) * weight)
}

// Histogram returns every bucket's count so far.
func (l *Latencies) Histogram() Histogram {
	h := make(Histogram, buckets)
	for i := range h {
		h[i] = l.counts[i].Load()
	}
	return h
}

// Seconds returns the sum of the latencies so far.
func (l *Latencies) Seconds() float64 { return float64(l.micros.Load()) / 1e6 }
