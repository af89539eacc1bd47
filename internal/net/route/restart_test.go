package route

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/wire"
)

// The members answer too late for any inquiry, as those do that are short of processor time.
func TestAForwarderCallsNoStallWhileItsMembersAreOnlySlow(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	r := f.nodes[3].forwarder
	must(t, r, putIn(0))
	outlookAfter := func(silence time.Duration) wire.Outlook {
		r.mu.Lock()
		then := r.now().Add(-silence)
		r.inquiries[rosterOf(r.syncSets[0])] = &inquiry{verdict: verdict{outlook: wire.Stalled}, open: 1}
		r.gates[0].deliveredAt, r.primary(0).deliveredAt, r.primary(0).conn.heardAt = then, then, then
		r.unlock()
		outlook, _, _ := r.Outlook(0)
		return outlook
	}
	if got := outlookAfter(troubledAfter); got != wire.Reached {
		t.Errorf("with a slow primary, the outlook is %v", got)
	}
	if got := outlookAfter(forwardFor); got != wire.Stalled {
		t.Errorf("with a silent primary, the outlook is %v", got)
	}
}

func TestACrowdKeepsOffAPrimaryThatLeadsAndHasALongQueue(t *testing.T) {
	t.Parallel()
	f := newFakeCluster(t)
	clients := f.crowd(t, 40)
	for _, r := range clients {
		must(t, r, put("k"))
	}
	f.nodes[0].behave(func(req *wire.Request, _ *wire.Response) bool { return req.Verb != wire.Change })
	for _, r := range clients {
		begin(r, put("k"), Plan{Timeout: time.Minute})
	}
	time.Sleep(stallFor + 2*extraDialGap)
	for _, member := range f.nodes[:3] {
		if got := member.clients.Load(); got >= int64(len(clients))/2 {
			t.Errorf("%s had %d connections, with %d clients", member.id, got, len(clients))
		}
	}
}

func TestAClientWhoseLinesOpenTogetherWaitsForItsForwarder(t *testing.T) {
	t.Parallel()
	f, porters := withPorters(t)
	r := f.dial(t, Options{Prefer: "n4"})
	hold(link.Moving, porters[:4]...)
	hold(link.Moving, porters[5:]...)
	openReader := hold(link.Moving, porters[4])
	begin(r, get("k"), Plan{Timeout: time.Minute})
	_, written := begin(r, put("k"), Plan{Timeout: time.Minute})
	eventually(t, "it is in both lines", func() bool {
		r.mu.Lock()
		defer r.unlock()
		return r.peers["n4"].inLine() && r.wayOf(0).inLine()
	})
	opened := time.Now()
	openReader()
	if result := <-written; result.Err != nil || time.Since(opened) < forwardFor {
		t.Errorf("it wrote through its reader after %v: %v", time.Since(opened), result.Err)
	}
}
