package web

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/cascade-kv/cascade/internal/cluster/meter"
)

// CommandsHelp describes meter.Meter.CommandLatency.
const CommandsHelp = "From a Redis command's arrival at the machine until the replies of its batch have left, errors too."

// Histogram exports one bucket for each doubling.
func Histogram(name, help string, latencies *meter.Latencies) prometheus.Metric {
	return LabelledHistogram(name, help, nil, latencies)
}

// LabelledHistogram is Histogram, for one of several that share a name.
func LabelledHistogram(name, help string, labels prometheus.Labels, latencies *meter.Latencies) prometheus.Metric {
	var count uint64
	buckets := map[float64]uint64{}
	for i, n := range latencies.Histogram() {
		if count += n; i%2 == 0 {
			buckets[meter.Bound(i).Seconds()] = count
		}
	}
	return prometheus.MustNewConstHistogram(prometheus.NewDesc("cascade_"+name, help, nil, labels), count, latencies.Seconds(), buckets)
}
