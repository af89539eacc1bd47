package bench

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	longestRecorded = 5 * time.Minute
	recordedDigits  = 3
	// coarseDigits keeps a histogram in a file to about a kilobyte, and within 1%.
	coarseDigits = 2
)

// Millis is a duration in milliseconds, as reports give them.
type Millis float64

// MillisOf converts a duration, to the microsecond.
func MillisOf(d time.Duration) Millis { return Millis(d.Microseconds()) / 1000 }

// String returns the duration with about three digits.
func (m Millis) String() string {
	switch {
	case m < 10:
		return fmt.Sprintf("%.2f ms", float64(m))
	case m < 100:
		return fmt.Sprintf("%.1f ms", float64(m))
	}
	return fmt.Sprintf("%.0f ms", float64(m))
}

// Spread summarizes a set of durations.
type Spread struct {
	Count int64  `json:"count"`
	P50   Millis `json:"p50_ms"`
	P99   Millis `json:"p99_ms"`
	P999  Millis `json:"p999_ms"`
	Max   Millis `json:"max_ms"`
}

// String returns the percentiles on one line.
func (s Spread) String() string {
	if s.Count == 0 {
		return "no samples"
	}
	return fmt.Sprintf("p50 %-9v p99 %-9v p99.9 %-9v max %v", s.P50, s.P99, s.P999, s.Max)
}

// histogram records durations to the microsecond. Its zero value is empty and
// takes no memory. It is not safe for concurrent use.
type histogram struct{ hdr *hdrhistogram.Histogram }

func (h *histogram) open() *hdrhistogram.Histogram {
	if h.hdr == nil {
		h.hdr = hdrhistogram.New(1, longestRecorded.Microseconds(), recordedDigits)
	}
	return h.hdr
}

func (h *histogram) record(d time.Duration, times int) {
	// The only error is a value out of range.
	_ = h.open().RecordValues(min(max(d, 0), longestRecorded).Microseconds(), int64(times))
}

func (h *histogram) merge(other *histogram) {
	if other.hdr == nil || other.hdr.TotalCount() == 0 {
		return
	}
	if h.hdr == nil && other.hdr.SignificantFigures() == coarseDigits {
		*h = coarseHistogram() // Finer buckets would round every value down.
	}
	h.open().Merge(other.hdr)
}

func coarseHistogram() histogram {
	return histogram{hdrhistogram.New(1, longestRecorded.Microseconds(), coarseDigits)}
}

// MarshalText gives a coarse copy in HdrHistogram's compressed encoding.
func (h *histogram) MarshalText() ([]byte, error) {
	if h.hdr == nil {
		return nil, nil
	}
	coarse := coarseHistogram()
	coarse.merge(h)
	return coarse.hdr.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText reverses MarshalText.
func (h *histogram) UnmarshalText(text []byte) (err error) {
	if len(text) > 0 {
		h.hdr, err = hdrhistogram.Decode(text)
	}
	return err
}

func (h *histogram) spread() Spread {
	if h.hdr == nil {
		return Spread{}
	}
	at := func(percent float64) Millis { return Millis(h.hdr.ValueAtQuantile(percent)) / 1000 }
	return Spread{Count: h.hdr.TotalCount(), P50: at(50), P99: at(99), P999: at(99.9), Max: Millis(h.hdr.Max()) / 1000}
}

// SpreadOf summarizes a few figures.
func SpreadOf(figures []Millis) Spread {
	if len(figures) == 0 {
		return Spread{}
	}
	sorted := slices.Sorted(slices.Values(figures))
	at := func(share float64) Millis { return sorted[int(math.Ceil(share*float64(len(sorted))))-1] }
	return Spread{Count: int64(len(sorted)), P50: at(0.5), P99: at(0.99), P999: at(0.999), Max: at(1)}
}
