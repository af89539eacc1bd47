package node

import (
	"fmt"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestATraceShowsNoOtherKeyAndNoOldValue(t *testing.T) {
	const written = 1000
	var entries []shard.Entry
	for i, effects := range [][]shard.Effect{
		{{Kind: shard.Put, Key: []byte("{t}other"), Value: []byte("x")}, {Kind: shard.Put, Key: []byte("{t}k"), Value: []byte("v")}},
		{{Kind: shard.DeleteTag, Key: []byte("u")}},
		{{Kind: shard.DeleteTag, Key: []byte("t")}},
		{{Kind: shard.Delete, Key: []byte("t")}},
		{{Kind: shard.SetExpiry, Key: []byte("{t}k")}},
		nil,
	} {
		entries = append(entries, shard.Draft{Date: written, Effects: effects}.After(shard.Point{Position: shard.Position(i)}))
	}
	for _, c := range []struct {
		values bool
		oldest shard.WallTime
		want   string
	}{
		{false, written + 1, " 1:{t}k= 3:t= 5:{t}k= 6:"},
		{true, written, " 1:{t}k=v 3:t= 5:{t}k= 6:"},
		{true, written + 1, "TRIMMED"},
	} {
		kept, refusal := traced(entries, &wire.Request{Keys: [][]byte{[]byte("{t}k")}, Values: c.values}, c.oldest)
		got := ""
		if refusal != nil {
			got = refusal.Code.String()
		}
		for _, e := range kept {
			got += fmt.Sprintf(" %d:", e.Position)
			for effect := range e.Effects() {
				got += fmt.Sprintf("%s=%s", effect.Key, effect.Value)
				if effect.Kind == shard.SetExpiry && !c.values {
					t.Error("a gateway of the last release could not check its watches")
				}
			}
		}
		if got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}
