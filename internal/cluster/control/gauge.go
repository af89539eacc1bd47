package control

import (
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/cascade-kv/cascade/internal/net/auth"
)

const maxMetricsBytes = 16 << 20

// gauge is one figure from an outside member's /metrics.
type gauge struct {
	value           float64
	date            time.Time // By the member's wall clock.
	asked, answered time.Time
}

// readGauge returns the zero gauge if the address takes a connection and serves no such figure.
func (e *endpoint) readGauge(ctx context.Context, name string) (gauge, error) {
	socket, err := e.open(ctx, e.addr())
	if err != nil {
		return gauge{}, err
	}
	defer socket.Close()
	transport, scheme := &http.Transport{
		DialContext:     func(context.Context, string, string) (net.Conn, error) { return socket, nil },
		TLSClientConfig: e.credentials.DialTLS(auth.Control), DisableKeepAlives: true,
	}, "https"
	if transport.TLSClientConfig == nil {
		scheme = "http"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+"://"+e.addr()+"/metrics", nil)
	if err != nil {
		return gauge{}, err
	}
	asked := time.Now()
	response, err := transport.RoundTrip(request)
	if err != nil {
		return gauge{}, ctx.Err()
	}
	defer response.Body.Close()
	answered := time.Now()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	metrics, _ := parser.TextToMetricFamilies(io.LimitReader(response.Body, maxMetricsBytes)) // What it could read will do.
	found := metrics[name].GetMetric()
	date, err := http.ParseTime(response.Header.Get("Date"))
	if err != nil || len(found) == 0 {
		return gauge{}, ctx.Err()
	}
	return gauge{value: found[0].GetGauge().GetValue(), date: date, asked: asked, answered: answered}, nil
}
