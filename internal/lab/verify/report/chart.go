package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/verify/check"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// The plot's area, in the units of page.html's viewBox.
const (
	plotWidth  = 900.0
	plotHeight = 150.0
	timeTicks  = 10
)

type (
	chart struct {
		Title          string
		Lines          []line
		Bands          []band
		XTicks, YTicks []tick
	}
	line struct{ Name, Path string }
	band struct {
		X, Width    float64
		Label, Text string
	}
	tick struct {
		At    float64
		Label string
	}
)

// axis is logarithmic, with one label for each power of ten from least up.
type axis struct {
	least  float64
	labels []string
}

var (
	durations = axis{1e-5, []string{"10 µs", "100 µs", "1 ms", "10 ms", "100 ms", "1 s", "10 s"}}
	rates     = axis{1, []string{"1", "10", "100", "1k", "10k", "100k"}}
)

func (a axis) y(value float64) float64 {
	share := math.Log10(value/a.least) / float64(len(a.labels)-1)
	return math.Round(10*plotHeight*(1-min(max(share, 0), 1))) / 10
}

// series picks one number from each bucket. Zero leaves a gap in the line.
type series struct {
	name  string
	value func(check.Bucket) float64
}

func charts(t check.Timeline) []chart {
	latency := func(title string, pick func(check.Bucket) check.Spread) chart {
		return newChart(t, title, durations,
			series{"median", func(b check.Bucket) float64 { return pick(b).P50.Seconds() }},
			series{"p99", func(b check.Bucket) float64 { return pick(b).P99.Seconds() }},
			series{"longest", func(b check.Bucket) float64 { return pick(b).Max.Seconds() }})
	}
	return []chart{
		newChart(t, "Operations a second", rates,
			series{"answered", func(b check.Bucket) float64 { return float64(b.Answered) / t.Span.Seconds() }},
			series{"refused or unknown", func(b check.Bucket) float64 { return float64(b.Failed) / t.Span.Seconds() }}),
		latency("Write latency", func(b check.Bucket) check.Spread { return b.Write }),
		latency("Read latency", func(b check.Bucket) check.Spread { return b.Read }),
		latency("Lag, from an acknowledgement to a copy's answer, round trip included", func(b check.Bucket) check.Spread { return b.Lag }),
	}
}

func newChart(t check.Timeline, title string, scale axis, all ...series) chart {
	c := chart{Title: title}
	length := t.Span * time.Duration(len(t.Buckets))
	x := func(at time.Duration) float64 { return math.Round(10*plotWidth*float64(at)/float64(length)) / 10 }
	for _, s := range all {
		var path strings.Builder
		pen := "M"
		for i, bucket := range t.Buckets {
			if s.value(bucket) == 0 {
				pen = "M"
				continue
			}
			// "h0" draws a dot where a point has no neighbour.
			fmt.Fprintf(&path, "%s%g %gh0", pen, x(t.Span*time.Duration(i)+t.Span/2), scale.y(s.value(bucket)))
			pen = "L"
		}
		c.Lines = append(c.Lines, line{s.name, path.String()})
	}
	for i, e := range events(t, history.Fault) {
		c.Bands = append(c.Bands, band{x(e.Start), max(x(e.End-e.Start), 1), fmt.Sprint(i + 1), e.Text})
	}
	for i, label := range scale.labels {
		c.YTicks = append(c.YTicks, tick{scale.y(scale.least * math.Pow10(i)), label})
	}
	step := (length/timeTicks + time.Second).Truncate(time.Second)
	for at := time.Duration(0); at <= length; at += step {
		c.XTicks = append(c.XTicks, tick{x(at), at.String()})
	}
	return c
}

func events(t check.Timeline, kind history.EventKind) []history.Event {
	found := slices.DeleteFunc(slices.Clone(t.Events), func(e history.Event) bool { return e.Kind != kind })
	slices.SortFunc(found, func(a, b history.Event) int { return cmp.Compare(a.Start, b.Start) })
	return found
}
