package depot

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

var errStalled = errors.New("the storage has stalled")

// watchedTransport ends a request that moves no byte for a time, however long the whole takes.
type watchedTransport struct {
	http.RoundTripper
	limit time.Duration
	// Whether any request has had an answer, and a good one.
	answered, accepted atomic.Bool
}

func (t *watchedTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(req.Context())
	watch := stallWatch{time.AfterFunc(t.limit, func() { cancel(errStalled) }), t.limit}
	defer watch.Stop()
	if req = req.WithContext(ctx); req.Body != nil && req.Body != http.NoBody {
		req.Body = requestBody{req.Body, watch}
	}
	response, err := t.RoundTripper.RoundTrip(req)
	if err != nil {
		cancel(nil)
		return nil, err
	}
	if t.answered.Store(true); response.StatusCode == http.StatusOK {
		t.accepted.Store(true)
	}
	response.Body = responseBody{response.Body, watch, cancel}
	return response, nil
}

type stallWatch struct {
	*time.Timer
	limit time.Duration
}

func (w stallWatch) restart() { w.Reset(w.limit) }

// requestBody is read whenever the bytes before have been sent.
type requestBody struct {
	io.ReadCloser
	watch stallWatch
}

func (r requestBody) Read(b []byte) (int, error) {
	r.watch.restart()
	return r.ReadCloser.Read(b)
}

// responseBody does not count the time between reads, which is its caller's.
type responseBody struct {
	io.ReadCloser
	watch  stallWatch
	cancel context.CancelCauseFunc
}

func (r responseBody) Read(b []byte) (int, error) {
	r.watch.restart()
	defer r.watch.Stop()
	return r.ReadCloser.Read(b)
}

func (r responseBody) Close() error {
	defer r.cancel(nil)
	return r.ReadCloser.Close()
}
