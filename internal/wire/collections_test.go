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
}

func TestAnOlderClientsFeedSkipsNoChange(t *testing.T) {
	key := []byte("k")
	cleared := shard.Effect{Kind: shard.ClearElements, Key: shard.AppendElementKey(nil, key, nil)}
	for _, test := range []struct {
		version Version
		change  shard.Effect
		code    Code
		effects int
	}{
		{V3, shard.Effect{Kind: shard.Put, Type: shard.TypeSet, Key: key}, Invalid, 0},
		{V3, shard.Effect{Kind: shard.Put, Key: key}, OK, 1},
		{V3, shard.Effect{Kind: shard.Delete, Key: key}, OK, 1},
		{V5, shard.Effect{Kind: shard.Put, Type: shard.TypeSet, Key: key}, OK, 2},
	} {
		entry := shard.Draft{Effects: []shard.Effect{cleared, test.change}}.After(shard.Point{Position: 6})
		var got Response
		_, err := got.Decode((&Response{Verb: Follow, Entries: []shard.Entry{entry}}).Suit(test.version).Append(nil))
		if err != nil || got.Code != test.code {
			t.Errorf("%+v: got %v, %v", test, got.Code, err)
		} else if got.Code == OK && (got.Entries[0].Position != 7 || len(slices.Collect(got.Entries[0].Effects())) != test.effects) {
			t.Errorf("%+v: got %+v", test, got.Entries)
		}
	}
}
