package control

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

const (
	// debtsPath is followed by the id of the member that is meant. That one learns the caller's debts, and answers with all that it knows.
	debtsPath = "/cascade/debts/"
	// senderHeader has the id of the caller, in each call that etcd makes for Raft.
	senderHeader = "X-Server-From"
)

var voteStreamPrefix = rafthttp.RaftStreamPrefix + "/message/"

// debtGate stands in front of etcd's handler of the peer port, and lets no Raft message overtake a debt (debts.go).
//
// etcd has no hook for its own calls, but each message passes one member's handler. The sender either
// writes it on a stream that the receiver has opened, or posts it. In both cases the gate calls the other member back.
type debtGate struct {
	debts  *debts
	server *etcdserver.EtcdServer
	client lobbyClient
	opened func(reader types.ID) // Is told of each stream that can carry votes.
	etcd   http.Handler
}

func (g debtGate) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	path := request.URL.Path
	ours := request.Header.Get(storeHeader) == g.server.Cluster().ID().String()
	switch {
	case ours && path == debtsPath+g.server.MemberID().String():
		g.answer(w, request)
	case strings.HasPrefix(path, debtsPath):
		w.WriteHeader(http.StatusPreconditionFailed)
	case !ours: // etcd takes no message from another store.
		g.etcd.ServeHTTP(w, request)
	case strings.HasPrefix(path, rafthttp.RaftStreamPrefix):
		stream := &gatedStream{ResponseWriter: w, gate: g, request: request}
		_ = stream.catchUp() // This spares the first message the wait. Write repeats a failure.
		g.etcd.ServeHTTP(stream, request)
	case path == rafthttp.RaftPrefix || path == rafthttp.RaftSnapshotPrefix:
		if _, err := g.exchange(request.Context(), request.Header); err != nil {
			http.Error(w, "cannot call the sender back: "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		fallthrough
	default:
		g.etcd.ServeHTTP(w, request)
	}
}

func (g debtGate) answer(w http.ResponseWriter, request *http.Request) {
	var told []debt
	if json.NewDecoder(http.MaxBytesReader(w, request.Body, maxLobbyBytes)).Decode(&told) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	g.debts.learn(told)
	_ = json.NewEncoder(w).Encode(g.debts.all()) // A caller that gets no answer lets no message pass.
}

// exchange shares all debts with the member that has sent these headers. It returns how many both then know.
func (g debtGate) exchange(ctx context.Context, from http.Header) (shared int, err error) {
	own := g.debts.all()
	body, _ := json.Marshal(own) // They are only strings.
	client := g.client
	client.header = http.Header{storeHeader: {g.server.Cluster().ID().String()}}
	text, err := client.ask(ctx, http.MethodPost, callerOf(from), debtsPath+from.Get(senderHeader), string(body))
	if errors.Is(err, errNoSuchPath) {
		return len(own), nil // It runs an earlier release, so the store is below shard.Level5.
	}
	var both []debt
	if err == nil {
		err = json.Unmarshal(text, &both)
	}
	g.debts.learn(both)
	return len(both), err
}

// callerOf returns the peer address that a member gives as its own, which is right even if it has moved.
func callerOf(header http.Header) string { return hostOf(strings.Split(header.Get(peerHeader), ",")) }

// gatedStream carries this member's Raft messages to the one that has made the request.
type gatedStream struct {
	http.ResponseWriter
	gate     debtGate
	request  *http.Request
	shared   int // So many of this member's debts does the reader know.
	accepted bool
}

func (s *gatedStream) catchUp() error {
	for s.shared < s.gate.debts.count() {
		shared, err := s.gate.exchange(s.request.Context(), s.request.Header)
		if err != nil {
			return err
		}
		s.shared = shared
	}
	return nil
}

// Write fails if the reader cannot be told of a debt. etcd then ends the stream, and the reader opens another.
func (s *gatedStream) Write(message []byte) (int, error) {
	if err := s.catchUp(); err != nil {
		return 0, err
	}
	return s.ResponseWriter.Write(message)
}

// Flush is first called when etcd has accepted the stream. Of a member's two streams, one carries only entries.
func (s *gatedStream) Flush() {
	s.ResponseWriter.(http.Flusher).Flush()
	if s.accepted {
		return
	}
	s.accepted = true
	if reader, err := types.IDFromString(s.request.Header.Get(senderHeader)); err == nil && strings.HasPrefix(s.request.URL.Path, voteStreamPrefix) {
		s.gate.opened(reader)
	}
}
