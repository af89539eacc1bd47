package dashboard

import (
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAHotKeyEnteredAsShownLeadsToItsShard(t *testing.T) {
	for _, key := range []string{`plain`, `say "hi"`, `"quoted"`, `'q'`, `a\n`, "a\n", "\xff", "two  spaces ", "é"} {
		hot := keyLoads([]*wire.Pulse{{Traffic: wire.Traffic{HotKeys: []wire.HotKey{{Key: []byte(key), Samples: minKeySamples}}}}})
		got, err := chosenShard(httptest.NewRequest("GET", "/?key="+url.QueryEscape(hot[0].Key), nil), 4096)
		if want := shard.Of([]byte(key), 4096); err != nil || got != want {
			t.Errorf("%q is shown as %s, which leads to shard %d, not %d: %v", key, hot[0].Key, got, want, err)
		}
	}
}

func TestEventsExpire(t *testing.T) {
	var h history
	h.add([]*wire.Pulse{{Node: "a", At: fakeNow, Events: []wire.Event{{At: fakeNow, Kind: "took over"}}}})
	later := fakeNow + wire.Micros((61 * time.Minute).Microseconds())
	if events := h.add([]*wire.Pulse{{Node: "a", At: fakeNow}, {Node: "b", At: later}}); len(events) != 1 {
		t.Errorf("one fast clock left %+v", events)
	}
	if events := h.add([]*wire.Pulse{{Node: "a", At: later}}); len(events) != 0 {
		t.Errorf("an hour later there is %+v", events)
	}
}

func TestAKeyOfANumberedDatabaseIsShownUnderItsName(t *testing.T) {
	one := string(shard.Database(1).Prefix())
	for key, want := range map[string]string{
		one + "foo": "(db 1) foo", one + "a\n": `(db 1) "a\n"`, one + "(db 2) foo": `(db 1) "(db 2) foo"`,
		"(db 1) foo": `"(db 1) foo"`, "(db 0) foo": `"(db 0) foo"`, "(db 4096) foo": "(db 4096) foo",
	} {
		if got := showKey(key); got != want || parseKey(got) != key {
			t.Errorf("%q is shown as %s, want %s, and is read as %q", key, got, want, parseKey(got))
		}
	}
}

func TestNoEventMakesANodeItsOwnPeer(t *testing.T) {
	bug := knownbug.Always(t, "merged-event-makes-a-node-its-own-parent", "on both sides")
	moved := func(node, parent shard.NodeID) *wire.Pulse {
		return &wire.Pulse{Node: node, At: fakeNow, Events: []wire.Event{{At: fakeNow, Kind: "changed parent", Peer: parent}}}
	}
	for _, e := range new(history).add([]*wire.Pulse{moved("n5", "n3"), moved("n8", "n5")}) {
		if strings.Contains(e.Nodes, "n5") && strings.Contains(e.Peers, "n5") {
			bug.Errorf("n5 is on both sides of %q", e.Nodes+" changed parent to "+e.Peers)
		}
	}
}
