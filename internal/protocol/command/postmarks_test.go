package command

import (
	"fmt"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func posted(kind shard.OpKind, key string, sent shard.Instant) *shard.Write {
	return &shard.Write{Ops: []shard.Op{{Kind: kind, Key: []byte(key)}}, Postmark: shard.Postmark{Sent: sent, Yields: sent}}
}

func TestAWriteYieldsToLaterOnesOfItsKeys(t *testing.T) {
	const early, late, now = 10, 20, 30
	for name, test := range map[string]struct {
		first, second *shard.Write
		admitted      bool
	}{
		"in the order sent":      {posted(shard.OpPut, "a", early), posted(shard.OpPut, "a", late), true},
		"behind a put":           {posted(shard.OpPut, "a", late), posted(shard.OpPut, "a", early), false},
		"behind a delete":        {posted(shard.OpDelete, "a", late), posted(shard.OpIncrement, "a", early), false},
		"behind a Go client":     {posted(shard.OpPut, "a", 0), posted(shard.OpDelete, "a", early), false},
		"behind a tag's delete":  {posted(shard.OpDeleteTag, "t", late), posted(shard.OpPut, "{t}a", early), false},
		"a tag's delete":         {posted(shard.OpPut, "{t}a", late), posted(shard.OpDeleteTag, "t", early), false},
		"another key of the tag": {posted(shard.OpPut, "{t}a", late), posted(shard.OpPut, "{t}b", early), true},
		"behind a mere check":    {posted(shard.OpCheck, "a", late), posted(shard.OpPut, "a", early), true},
		"with no postmark":       {posted(shard.OpPut, "a", late), posted(shard.OpPut, "a", 0), true},
	} {
		var m Postmarks
		if !m.Admit(test.first, now, 0) || m.Admit(test.second, now, 0) != test.admitted {
			t.Errorf("%s: want admitted to be %t", name, test.admitted)
		}
	}
}

func TestWhatAPrimaryCannotKnowCountsAsALaterWrite(t *testing.T) {
	var m Postmarks
	if m.Admit(posted(shard.OpPut, "a", 10), 30, 20) {
		t.Error("a write from before the takeover was admitted")
	}
	m.Admit(posted(shard.OpPut, "a", 20), 30, 0)
	for i := range 2 * keptScopes {
		m.Admit(posted(shard.OpPut, fmt.Sprint(i), 0), 30, 0)
		if i%1000 == 0 && m.Admit(posted(shard.OpPut, "a", 10), 30, 0) {
			t.Fatalf("%d other keys have pushed the later write out", i)
		}
	}
	if m.Admit(posted(shard.OpPut, "a", 10), 30, 0) {
		t.Error("other keys have pushed the later write out")
	}
	if kept := m.older.used + m.newer.used; m.forgotten == 0 || kept > 2*keptScopes {
		t.Errorf("it keeps %d scopes", kept)
	}
}

func TestAPostmarkFromTheFutureBarsNobody(t *testing.T) {
	var m Postmarks
	if m.Admit(posted(shard.OpPut, "a", 1000), 10, 0); !m.Admit(posted(shard.OpPut, "a", 20), 30, 0) {
		t.Error("the next write was refused")
	}
}

func TestWritesOfOtherKeysBarNobody(t *testing.T) {
	var m Postmarks
	for i := range 30_000 {
		m.Admit(posted(shard.OpPut, fmt.Sprint("other", i), 20), 30, 0)
	}
	for i := range 100 {
		if !m.Admit(posted(shard.OpPut, fmt.Sprint("own", i), 10), 30, 0) {
			t.Fatalf("write %d was refused", i)
		}
	}
}
