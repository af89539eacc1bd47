package wire

import (
	"reflect"
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAReusedRequestForgetsItsQueries(t *testing.T) {
	var got Request
	for _, queries := range [][]shard.Command{{shard.AppendCommand(nil, shard.RESP3, nil, "hlen", nil)}, {}} {
		sent := Request{Verb: Get, Keys: [][]byte{[]byte("k")}, Queries: queries}
		if _, err := got.Decode(sent.Append(nil)); err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("sent %+v, got %+v: %v", sent, got, err)
		}
	}
}

func TestAnOlderClientNeverTakesACollectionForAString(t *testing.T) {
	for _, verb := range []Verb{Get, Scan} {
		for version, want := range map[Version]Code{V3: Invalid, V4: Invalid, V5: OK} {
			var got Response
			sent := Response{Verb: verb, Rows: []shard.Row{{Version: 1}, {Version: 1, Type: shard.TypeHash}}}
			if _, err := got.Decode(sent.Suit(version).Append(nil)); err != nil || got.Verb != verb || got.Code != want || want == OK && got.Rows[1].Type != shard.TypeHash {
				t.Errorf("version %d got %+v: %v", version, got, err)
			}
		}
	}
	key := []byte("k")
	entry := shard.Draft{Effects: []shard.Effect{
		{Kind: shard.Delete, Key: key}, {Kind: shard.ClearElements, Key: shard.AppendElementKey(nil, key, nil)}, {Kind: shard.Put, Type: shard.TypeSet, Key: key},
	}}.After(shard.Point{Position: 6})
	for version, want := range map[Version]int{V3: 1, V5: 3} {
		got := (&Response{Verb: Follow, Entries: []shard.Entry{entry}}).Suit(version).Entries[0]
		if effects := slices.Collect(got.Effects()); got.Position != 7 || len(effects) != want {
			t.Errorf("the feed of version %d has %v at %d", version, effects, got.Position)
		}
	}
}
