package gateway

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cascade-kv/cascade/internal/cluster/meter"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/server/resp"
	"github.com/cascade-kv/cascade/internal/server/web"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/version"
	"github.com/cascade-kv/cascade/internal/wire"
)

// metrics have names of their own, so that a sum over the nodes counts no request twice.
type metrics struct {
	*prometheus.Registry
	factory promauto.Factory

	reads, writes       prometheus.Counter
	readTime, writeTime prometheus.Histogram
	failures            *prometheus.CounterVec
	shed                prometheus.Counter // The failures for overload.
}

func newMetrics() *metrics {
	registry := prometheus.NewRegistry()
	f := promauto.With(prometheus.WrapRegistererWithPrefix("cascade_gateway_", registry))
	histogram := func(name, help string) prometheus.Histogram {
		const first, doublings = 32 * time.Microsecond, 20
		return f.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: prometheus.ExponentialBuckets(first.Seconds(), 2, doublings)})
	}
	m := &metrics{
		Registry: registry, factory: f,
		reads:     f.NewCounter(prometheus.CounterOpts{Name: "reads_total", Help: "Keys and pages read from the nodes."}),
		writes:    f.NewCounter(prometheus.CounterOpts{Name: "writes_total", Help: "Keys in the writes that primaries have answered."}),
		readTime:  histogram("read_duration_seconds", "From a read's first attempt until a node has served it."),
		writeTime: histogram("write_duration_seconds", "From a write's first attempt until it has committed."),
		failures:  f.NewCounterVec(prometheus.CounterOpts{Name: "failures_total", Help: "Requests that failed for good, by the error's first word."}, []string{"word"}),
	}
	for _, code := range []wire.Code{wire.Stale, wire.Behind, wire.Unavailable, wire.Overloaded, wire.Unknown} {
		m.failures.WithLabelValues(code.String()) // So that a rate sees the first.
	}
	m.shed = m.failures.WithLabelValues(wire.Overloaded.String())
	return m
}

// describe adds the metrics of a gateway that serves.
func (m *metrics) describe(router *route.Router, redis *resp.Server, commands *meter.Meter, credentials *auth.Credentials) {
	m.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		out <- web.Histogram("gateway_command_duration_seconds", web.CommandsHelp, &commands.CommandLatency)
		web.DescribeUsage(out, redis, credentials)
	}))
	f, labels := m.factory, prometheus.Labels{"region": strings.ToValidUTF8(string(router.Region()), "?"), "version": version.Number()}
	f.NewGauge(prometheus.GaugeOpts{Name: "info", Help: "Names the gateway's region and version. Always 1.", ConstLabels: labels}).Set(1)
	f.NewGaugeFunc(prometheus.GaugeOpts{Name: "clients", Help: "Open connections of Redis and Go clients."}, func() float64 { return float64(redis.Clients().Open) })
	f.NewCounterFunc(prometheus.CounterOpts{Name: "clients_accepted_total", Help: "Connections taken."}, func() float64 { return float64(redis.Clients().Accepted) })
	f.NewCounterFunc(prometheus.CounterOpts{Name: "clients_rejected_total", Help: "Connections turned away at --max-clients."}, func() float64 { return float64(redis.Clients().Rejected) })
	f.NewCounterFunc(prometheus.CounterOpts{Name: "frames_total", Help: "Frames of requests sent to the nodes."}, func() float64 { return float64(router.Traffic().Frames) })
	f.NewCounterFunc(prometheus.CounterOpts{Name: "merged_reads_total", Help: "Reads that shared an equal one's request to a node."}, func() float64 { return float64(router.Traffic().Merged) })
	f.NewGaugeFunc(prometheus.GaugeOpts{Name: "certificate_expiring", Help: "1 while the gateway's certificate has less than 30 days left."}, func() float64 {
		if credentials.Expiring().IsZero() {
			return 0
		}
		return 1
	})
}

// countedRouter counts what a router does for Redis clients.
type countedRouter struct {
	*route.Router
	metrics *metrics
}

func (r countedRouter) Do(ctx context.Context, req *wire.Request, plan route.Plan) route.Result {
	began := clock.Now()
	result := r.Router.Do(ctx, req, plan)
	if req.Verb.Listens() && errors.Is(ctx.Err(), context.Canceled) { // A feed withdraws its request whenever its channels or keys change.
		return result
	}
	r.metrics.count(req.Verb, keysOf(req), began, result.Err)
	return result
}

func (r countedRouter) Fetched(keys int, began shard.Instant) {
	r.metrics.count(wire.Get, keys, began, nil)
}

// keysOf returns how many reads or writes a request counts as.
func keysOf(req *wire.Request) int {
	switch req.Verb {
	case wire.Change:
		return int(meter.KeysOf(&req.Write))
	case wire.Get:
		return len(req.Keys)
	}
	return 1
}

// count notes a request to the nodes that has just ended.
func (m *metrics) count(verb wire.Verb, keys int, began shard.Instant, failure *route.Error) {
	switch took := clock.Now().Sub(began).Seconds(); {
	case failure != nil:
		m.failures.WithLabelValues(failure.Code.String()).Inc()
	case verb == wire.Change:
		m.writes.Add(float64(keys))
		m.writeTime.Observe(took)
	case verb == wire.Get || verb == wire.Scan:
		m.reads.Add(float64(keys))
		m.readTime.Observe(took)
	}
}
