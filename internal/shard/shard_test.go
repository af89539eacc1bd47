package shard

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestSlotsAreThoseOfRedisCluster(t *testing.T) {
	for key, slot := range map[string]ID{
		"": 0, "123456789": 0x31C3, "foo": 12182, "bar": 5061, "hello": 866, "somekey": 11058, "foo{hash_tag}": 2515,
	} {
		if got := Of([]byte(key), MaxShards); got != slot {
			t.Errorf("%q is in slot %d, want %d", key, got, slot)
		}
		if got := Of([]byte(key), 64); got != slot/256 {
			t.Errorf("%q is in shard %d of 64, want %d", key, got, slot/256)
		}
	}
}

func TestTag(t *testing.T) {
	for key, tag := range map[string]string{
		"{user1000}.following": "user1000", "foo{}{bar}": "", "foo{{bar}}zap": "{bar", "foo{bar}{zap}": "bar",
		"plain": "", "open{": "", "}a{": "", "a}": "",
	} {
		if got := Tag([]byte(key)); string(got) != tag {
			t.Errorf("%q has the tag %q, want %q", key, got, tag)
		}
	}
}

func TestGenerationsStayBelowTwoToThe53(t *testing.T) {
	last := (MaxGeneration + 1).Origin() - 1
	if last != 1<<53-1 || last.Generation() != MaxGeneration || (Generation(1).Origin()-1).Generation() != 0 {
		t.Errorf("the last position is %d, in generation %d", last, last.Generation())
	}
}

func TestLogsRankByEpochAndThenPosition(t *testing.T) {
	rising := []Point{{}, {Position: 9, Epoch: 1}, {Position: 2, Epoch: 2}, {Position: 3, Epoch: 2}}
	for i, p := range rising {
		for j, q := range rising {
			if p.Outranks(q) != (i > j) {
				t.Errorf("%v outranks %v: got %v", p, q, p.Outranks(q))
			}
		}
	}
}

func TestConfigTellsBootsApart(t *testing.T) {
	config := Config{Epoch: 3, Generation: 1, Members: []Member{{"a", 1}, {"b", 2}}}
	if listed, _ := config.Listed("b"); listed.Boot != 2 || config.Has(Member{"b", 3}) || !config.Has(listed) {
		t.Errorf("b is listed as %v", listed)
	}
	if next := config.Next(config.Secondaries()); next.Epoch != 4 || next.Generation != 1 || next.Primary().Node != "b" {
		t.Errorf("the next config is %v", next)
	}
	if none := (Config{}); none.Primary() != (Member{}) || len(none.Secondaries()) != 0 {
		t.Error("the zero config has members")
	}
}

var anyEffect = rapid.Custom(func(t *rapid.T) Effect {
	someBytes := rapid.SliceOfN(rapid.Byte(), 1, 300)
	e := Effect{Kind: rapid.SampledFrom([]EffectKind{Put, Delete, DeleteTag, PutElement, DeleteElement, ClearElements}).Draw(t, "kind"), Key: someBytes.Draw(t, "key")}
	switch e.Kind {
	case Put:
		e.Value, e.ExpiresAt = someBytes.Draw(t, "value"), WallTime(rapid.Int64().Draw(t, "expiry"))
		e.Type = rapid.SampledFrom([]Type{TypeString, TypeHash, TypeSortedSet | Large}).Draw(t, "type")
	case PutElement:
		e.Value = someBytes.Draw(t, "value")
		fallthrough
	case DeleteElement:
		e.Key = AppendElementKey(nil, e.Key, someBytes.Draw(t, "name"))
	case ClearElements:
		e.Key = AppendElementKey(nil, e.Key, nil)
	}
	return e
})

func TestAnEntryRoundTripsAndItsHashCoversEverything(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		prev := Point{Position: Position(rapid.Uint64Max(1<<53).Draw(t, "position")), Hash: Hash(rapid.Uint64().Draw(t, "hash"))}
		outcome := Outcome{Failure: Failure(rapid.Uint8Max(4).Draw(t, "failure")), Results: rapid.SliceOf(rapid.Int64()).Draw(t, "results")}
		draft := Draft{
			Epoch: Epoch(rapid.Uint64().Draw(t, "epoch")), Time: LogTime(rapid.Uint64().Draw(t, "time")),
			Date:    WallTime(rapid.Int64Min(0).Draw(t, "date")),
			Request: rapid.SampledFrom([]RequestID{{}, NameRequest([]byte("r"))}).Draw(t, "request"),
			Outcome: outcome.Pack(), Effects: rapid.SliceOfN(anyEffect, 1, 5).Draw(t, "effects"),
		}
		sealed := draft.After(prev)
		e, err := ParseEntry(sealed.Bytes())
		if err != nil || e.Point != sealed.Point || !e.Follows(prev) {
			t.Fatalf("parsed %v as %v: %v", sealed.Point, e.Point, err)
		}
		receipt := e.Receipt()
		if got := receipt.Outcome.Unpack(); receipt.Request != draft.Request || receipt.Time != draft.Time || e.Date() != draft.Date ||
			got.Failure != outcome.Failure || !slices.Equal(got.Results, outcome.Results) {
			t.Fatalf("the receipt is %+v", receipt)
		}
		if got := slices.Collect(e.Effects()); !reflect.DeepEqual(got, draft.Effects) {
			t.Fatalf("the effects are %v", got)
		}
		if e.Follows(Point{Position: prev.Position, Hash: prev.Hash + 1}) || e.Follows(e.Point) {
			t.Fatal("it follows another log too")
		}
		flipped := bytes.Clone(e.Bytes())
		flipped[rapid.IntRange(0, len(flipped)-1).Draw(t, "byte")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		if damaged, err := ParseEntry(flipped); err == nil && damaged.Follows(prev) {
			t.Fatal("a flipped bit went unnoticed")
		}
	})
}

func FuzzParseEntry(f *testing.F) {
	raw := Draft{
		Epoch: 2, Request: RequestID{1}, Outcome: Outcome{Results: []int64{-1}}.Pack(),
		Effects: []Effect{
			{Kind: Put, Key: []byte("k"), Value: []byte("v")}, {Kind: DeleteTag, Key: []byte("t")},
			{Kind: Put, Type: TypeSet | Large, Key: []byte("s")}, {Kind: PutElement, Key: AppendElementKey(nil, []byte("s"), []byte("m"))},
		},
	}.After(Point{}).Bytes()
	for i := range len(raw) + 1 {
		f.Add(raw[:i])
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		e, err := ParseEntry(raw)
		if err != nil {
			return
		}
		e.Receipt().Outcome.Unpack()
		for effect := range e.Effects() {
			if effect.Kind < Put || effect.Kind > ClearElements || !effect.Under(nil) || len(effect.Key)+len(effect.Value) > len(raw) {
				t.Fatalf("a parsed entry has the effect %+v", effect)
			}
		}
	})
}
