package wire

import (
	"reflect"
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

func TestRowsKeepTheirTypes(t *testing.T) {
	for _, verb := range []Verb{Get, Scan} {
		var got Response
		sent := Response{Verb: verb, Rows: []shard.Row{{Version: 1}, {Version: 1, Type: shard.TypeHash}}}
		if _, err := got.Decode(sent.Append(nil)); err != nil || got.Verb != verb || got.Rows[1].Type != shard.TypeHash {
			t.Errorf("got %+v: %v", got, err)
		}
	}
}
