package dashboard

import (
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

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
