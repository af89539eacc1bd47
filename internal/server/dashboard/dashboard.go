package dashboard

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

//go:embed page
var embedded embed.FS

// policy lets the page load only its own files, and makes the browser refuse any
// attempt to turn a string into markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// maxTrees bounds the shards whose trees are gathered within one treeLife.
const maxTrees = 32

// Options say how a Dashboard reaches its cluster.
type Options struct {
	// Layout returns the newest layout, or nil while the node does not serve.
	Layout func() *placement.Layout
	// Connect returns a new router, which the dashboard closes.
	Connect func(*placement.Layout) *route.Router
}

// Dashboard is an http.Handler. It asks other nodes only when a viewer asks it,
// and all viewers share the answers.
type Dashboard struct {
	opts      Options
	mux       *http.ServeMux
	overviews cache[struct{}]
	trees     cache[shard.ID]
	watcher   Watcher // Used by one gathering of the overview at a time.

	mu     sync.Mutex
	router *route.Router // Nil while nobody looks.
	idle   *time.Timer
	closed bool
}

// New returns a dashboard that has no connections yet.
func New(opts Options) *Dashboard {
	d := &Dashboard{opts: opts, mux: http.NewServeMux(), overviews: cache[struct{}]{limit: 1}, trees: cache[shard.ID]{limit: maxTrees}}
	d.idle = time.AfterFunc(idleAfter, d.disconnect)
	page, _ := fs.Sub(embedded, "page")
	d.mux.Handle("GET /", http.FileServerFS(page))
	d.mux.HandleFunc("GET /api/overview", d.serveOverview)
	d.mux.HandleFunc("GET /api/tree", d.serveTree)
	return d
}

func (d *Dashboard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	header := w.Header()
	header.Set("Content-Security-Policy", policy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
	d.mux.ServeHTTP(w, r)
}

// Close ends the dashboard's connections for good.
func (d *Dashboard) Close() {
	d.mu.Lock()
	d.closed = true
	d.idle.Stop()
	d.mu.Unlock()
	d.disconnect()
}

func (d *Dashboard) disconnect() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.router != nil {
		d.router.Close()
		d.router = nil
	}
}

var errNotServing = errors.New("this node is not serving yet: it is opening its folder, or waiting for the control store to place it")

func (d *Dashboard) connect() (*route.Router, error) {
	layout := d.opts.Layout()
	d.mu.Lock()
	defer d.mu.Unlock()
	if layout == nil || d.closed {
		return nil, errNotServing
	}
	if d.router == nil {
		d.router = d.opts.Connect(layout)
	}
	d.router.SetLayout(layout)
	d.idle.Reset(idleAfter)
	return d.router, nil
}

// A gathering serves every viewer, so no one viewer's context may end it. Each
// question has its own timeout.
func (d *Dashboard) serveOverview(w http.ResponseWriter, _ *http.Request) {
	router, err := d.connect()
	if err != nil {
		reply(w, nil, err)
		return
	}
	body, err := d.overviews.get(struct{}{}, func() (any, time.Duration) {
		overview := d.watcher.Look(context.Background(), router)
		if overview.period > overview.Refresh+viewerSlack { // Nobody was looking, so these rates are not the present ones.
			time.Sleep(minRefresh)
			overview = d.watcher.Look(context.Background(), router)
		}
		return overview, overview.Refresh
	})
	reply(w, body, err)
}

func (d *Dashboard) serveTree(w http.ResponseWriter, r *http.Request) {
	router, err := d.connect()
	if err != nil {
		reply(w, nil, err)
		return
	}
	id, err := chosenShard(r, router.Layout().Shards())
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	body, err := d.trees.get(id, func() (any, time.Duration) {
		return treeOf(survey.Shard(context.Background(), router, id), id), treeLife
	})
	reply(w, body, err)
}

func chosenShard(r *http.Request, shards int) (shard.ID, error) {
	query := r.URL.Query()
	if query.Has("key") {
		return shard.Of([]byte(parseKey(query.Get("key"))), shards), nil
	}
	id, err := strconv.Atoi(query.Get("shard"))
	if err != nil || id < 0 || id >= shards {
		return 0, fmt.Errorf("give a key, or a shard from 0 to %d", shards-1)
	}
	return shard.ID(id), nil
}

func reply(w http.ResponseWriter, body []byte, err error) {
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(body)
}
