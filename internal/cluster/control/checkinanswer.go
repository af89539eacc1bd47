package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"net/http"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// checkInAnswer is what a member tells one that has restarted. checkin.go has the rules.
type checkInAnswer struct {
	Member types.ID  `json:"member"`
	List   voterList `json:"list"`
	Commit *commit   `json:"commit,omitempty"` // Nil means a promise.
	Log    *logRank  `json:"log,omitempty"`    // As of its start, if it got no commit then. See firstelection.go.
}

// commit describes the store just after an entry that it has committed without the caller.
type commit struct {
	Term uint64 `json:"term"`
	// The last Restart, and the revision that recorded it. They tell this history from any other.
	Restart Restart `json:"restart"`
	Since   int64   `json:"since"`
	// All that the answering member knew by then. They include any which the caller's last run knew, and which still matter.
	Debts []debt `json:"debts,omitempty"`
}

func (c commit) after(other commit) bool {
	return c.Term > other.Term || c.Term == other.Term && c.Since > other.Since
}

func (a checkInAnswer) send(w http.ResponseWriter) {
	_ = json.NewEncoder(w).Encode(a) // A caller that gets no answer asks again.
}

// debtOf returns the debt that a promise to a caller takes on. A new one is as good, but needs a Restart of its own.
func debtOf(header http.Header) debt { return debt(cmp.Or(header.Get(debtHeader), rand.Text())) }

// refuseOtherStore answers a call that does not come from a member of this store, and reports whether it did.
func refuseOtherStore(w http.ResponseWriter, request *http.Request, store types.ID) bool {
	foreign := request.Header.Get(storeHeader) != store.String()
	if foreign {
		w.WriteHeader(http.StatusPreconditionFailed)
	}
	return foreign
}

// answerCheckIns puts checkInPath in front of etcd's own handler of the peer port.
func (r *running) answerCheckIns(server *etcdserver.EtcdServer, etcd http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path != checkInPath {
			etcd.ServeHTTP(w, request)
			return
		}
		if refuseOtherStore(w, request, server.Cluster().ID()) {
			signal(r.strangers)
			return
		}
		answer := checkInAnswer{Member: server.MemberID(), Commit: r.commitAnew(request.Context(), server), Log: r.election.rank}
		if request.Context().Err() != nil { // A caller that has left needs no promise.
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if answer.Commit == nil {
			r.resumed.owe(debtOf(request.Header))
		}
		answer.List = votersOf(server.AppliedIndex(), server.Cluster().Members())
		answer.send(w)
	})
}

// commitAnew returns nil if the store commits nothing within commitPatience. A member that is
// about to record its own Restart does not try, since the caller may be what its quorum lacks.
func (r *running) commitAnew(ctx context.Context, server *etcdserver.EtcdServer) *commit {
	if r.restarted() && r.ranOn == nil && !r.door.crossed() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, commitPatience)
	defer cancel()
	select {
	case <-r.door:
	case <-ctx.Done():
		return nil
	}
	for {
		if made, err := r.tryCommit(ctx, server); err == nil {
			return &made
		}
		if clock.Sleep(ctx, lobbyPoll) != nil {
			return nil
		}
	}
}

// tryCommit records any Restart that this member owes, and then commits an entry that changes nothing.
func (r *running) tryCommit(ctx context.Context, server *etcdserver.EtcdServer) (commit, error) {
	ctx, cancel := underLeader(ctx, server)
	defer cancel()
	if err := r.resumed.record(ctx); err != nil {
		return commit{}, err
	}
	if _, err := server.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: []byte(invitePrefix)}); err != nil {
		return commit{}, err
	}
	found, err := server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(restartKey), Serializable: true})
	last := pastRestartOf(0, found)
	return commit{Term: server.Term(), Restart: last.restart, Since: last.since, Debts: r.debts.all()}, err
}

// continuedBy reports that this member has caught up, and has the history in which the commit was made with no Restart since.
func (c commit) continuedBy(ctx context.Context, server *etcdserver.EtcdServer) (bool, error) {
	found, err := server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(restartKey)})
	return err == nil && pastRestartOf(0, found) == pastRestart{restart: c.Restart, since: c.Since}, err
}
