package devcluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

const (
	readyPoll     = 25 * time.Millisecond
	readyTimeout  = time.Second
	maxReadyBytes = 512
)

// NotReadyError says which node or gateway a wait ended on, and why.
type NotReadyError struct {
	Name   string // Such as "node n0".
	Reason string
	Cause  error // The context's error.
}

func (e *NotReadyError) Error() string {
	return fmt.Sprintf("%s is not ready: %s", e.Name, e.Reason)
}

func (e *NotReadyError) Unwrap() error { return e.Cause }

// WaitReady waits until every node says that its primaries take writes and its
// copies serve, and every gateway that it serves. It leaves out those that the caller stopped, paused or drained. It returns
// a *NotReadyError if ctx ends, and the end of a process's log if one crashes.
func (c *Cluster) WaitReady(ctx context.Context) error {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: c.Credentials.DialTLS(auth.Node)}, Timeout: readyTimeout}
	viewer, _ := auth.Load(c.ClientCredentials()) // Without a token, nodes only withhold their reasons.
	defer client.CloseIdleConnections()
	for _, n := range c.servers() {
		var reason string
		for {
			for _, p := range c.Processes() {
				if err := p.Crash(); err != nil {
					return err
				}
			}
			if r := n.state(); r.stopped || r.paused {
				break
			}
			ready, why := n.ready(ctx, client, viewer.Token())
			if ready || strings.Contains(why, placement.OutOfService) {
				break
			}
			if ctx.Err() == nil || reason == "" {
				reason = why
			}
			if clock.Sleep(ctx, readyPoll) != nil {
				return &NotReadyError{Name: n.kind + " " + n.Name, Reason: reason, Cause: ctx.Err()}
			}
		}
	}
	return nil
}

// server is a process that has /readyz.
type server struct {
	*Process
	kind, url string
}

// servers leaves out a gateway without an HTTP port, whose clients wait in its queue until it serves.
func (c *Cluster) servers() (all []server) {
	for _, n := range c.Nodes {
		all = append(all, server{n.Process, "node", n.URL})
	}
	for _, g := range c.Gateways {
		if g.URL != "" {
			all = append(all, server{g.Process, "gateway", g.URL})
		}
	}
	return all
}

func (n server) ready(ctx context.Context, client *http.Client, token string) (ready bool, reason string) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.url+"/readyz", nil)
	if err != nil {
		return false, err.Error()
	}
	request.SetBasicAuth("", token)
	response, err := client.Do(request)
	if err != nil {
		return false, err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxReadyBytes))
	return response.StatusCode == http.StatusOK, strings.TrimSpace(string(body))
}
