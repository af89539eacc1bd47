package control

import (
	"fmt"
	"io"
	"net/http"
	"sync"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/cascade-kv/cascade/internal/net/auth"
)

// peerPort is a member's port for the other members, and its connections to theirs, from before its check-in until
// etcd has stopped. Both stay open while etcd starts, since a new connection costs three trips between regions.
//
// The check-in answers first, and then etcd. A call that comes before or between the two waits.
type peerPort struct {
	client  lobbyClient
	server  *http.Server
	serving sync.WaitGroup
	closed  chan struct{}

	mu       sync.Mutex
	handler  http.Handler    // Nil while calls wait.
	answers  *sync.WaitGroup // Of the calls that handler has taken.
	replaced chan struct{}   // Closed and made anew when handler changes.
}

func newPeerPort(client lobbyClient) *peerPort {
	return &peerPort{client: client, closed: make(chan struct{}), answers: new(sync.WaitGroup), replaced: make(chan struct{})}
}

// openPeerPort tells fail if the port ends.
func openPeerPort(c *embed.Config, given *auth.Credentials, fail func(error)) (*peerPort, error) {
	listener, client, err := meetPeers(c, given)
	if err != nil {
		return nil, err
	}
	client.keepConnections()
	p := newPeerPort(client)
	p.server = storeServer(readingSnapshotsWhole(p))
	p.serving.Go(func() { fail(fmt.Errorf("%w: %w", errEtcdFailed, p.server.Serve(listener))) })
	return p, nil
}

// answerWith gives later calls to a handler, or makes them wait if that is nil. It returns once the last handler has finished its calls.
func (p *peerPort) answerWith(handler http.Handler) {
	p.mu.Lock()
	earlier := p.answers
	p.handler, p.answers = handler, new(sync.WaitGroup)
	close(p.replaced)
	p.replaced = make(chan struct{})
	p.mu.Unlock()
	earlier.Wait()
}

// deferrer is a handler that leaves some calls waiting for the next one.
type deferrer interface{ defers(*http.Request) bool }

func (p *peerPort) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	for {
		p.mu.Lock()
		handler, answers, replaced := p.handler, p.answers, p.replaced
		answers.Add(1)
		p.mu.Unlock()
		if answered(handler, answers, w, request) {
			return
		}
		select {
		case <-replaced:
			continue
		case <-request.Context().Done():
		case <-p.closed:
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
}

// answered reports that a handler, which may be nil, has taken a call.
func answered(handler http.Handler, answers *sync.WaitGroup, w http.ResponseWriter, request *http.Request) bool {
	defer answers.Done()
	if d, ok := handler.(deferrer); handler == nil || ok && d.defers(request) {
		return false
	}
	handler.ServeHTTP(w, request)
	return true
}

func (p *peerPort) close() {
	close(p.closed)
	shutDown(p.server)
	p.serving.Wait()
	p.client.client.CloseIdleConnections()
}

// readingSnapshotsWhole lets a handler's refusal of a snapshot leave only once all of the snapshot has come.
// etcd's sender closes its source as soon as it has an answer, which is a data race while its transport still reads from that.
func readingSnapshotsWhole(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(w, request)
		if request.URL.Path == rafthttp.RaftSnapshotPrefix {
			_, _ = io.Copy(io.Discard, request.Body) // A sender that has gone needs no answer.
		}
	})
}
