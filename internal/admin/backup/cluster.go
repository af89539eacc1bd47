package backup

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/net/feed"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Cluster is the cluster that rows leave or enter.
type Cluster struct {
	router     *route.Router
	progress   io.Writer
	shards     int
	dial       func(context.Context, shard.NodeID) (net.Conn, error)
	window     *window
	time       timeOfDay
	logs       *feed.Logs
	lendings   *semaphore.Weighted // The calls of WithRows.
	complaints rate.Sometimes

	mu     sync.Mutex
	failed map[shard.NodeID]time.Time // Donors to ask last, until then.
}

// New returns the router's cluster. Each long job writes a line a second to progress.
func New(router *route.Router, progress io.Writer) *Cluster {
	c := &Cluster{router: router, shards: router.Layout().Shards(), progress: &lockedWriter{w: progress}, failed: map[shard.NodeID]time.Time{}}
	c.dial, c.window = c.dialDonor, newWindow()
	c.logs, c.complaints.Interval = feed.New(router, c.complain), complainEvery
	c.lendings = semaphore.NewWeighted(int64(jobsFor(len(router.Layout().Groups))))
	return c
}

// Logs returns those of the cluster's shards.
func (c *Cluster) Logs() *feed.Logs { return c.logs }

func (c *Cluster) complain(err error) {
	c.complaints.Do(func() { fmt.Fprintf(c.progress, "%v; trying again\n", err) })
}

// Router returns the router that New took.
func (c *Cluster) Router() *route.Router { return c.router }

// Shards returns the cluster's number of them.
func (c *Cluster) Shards() int { return c.shards }

func (c *Cluster) dialDonor(ctx context.Context, id shard.NodeID) (net.Conn, error) {
	layout := c.router.Layout()
	node, _ := layout.Node(id)
	return link.DialBackup(ctx, node.Addr, link.ClientOptions{
		Cluster: layout.Cluster, Node: id, Region: c.router.Region(), Credentials: c.router.Credentials(),
	})
}

// lockedWriter lets several goroutines print lines.
type lockedWriter struct {
	mu sync.Mutex
	w  io.Writer
}

func (l *lockedWriter) Write(b []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.w.Write(b)
}

// report prints a line at each reportEvery, until stop is called.
func report(w io.Writer, line func() string) (stop func()) {
	quit, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		for {
			select {
			case <-time.After(reportEvery):
				fmt.Fprintln(w, line())
			case <-quit:
				return
			}
		}
	}()
	return func() { close(quit); <-done }
}
