package wire

import (
	"bytes"
	"math"
	"reflect"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func plainSeeds(f *testing.F) {
	for _, n := range []uint64{1, 127, 128, 1 << 35, math.MaxInt64} {
		value := bytes.Repeat([]byte{'v'}, int(n%1000))
		get := Request{Call: CallID(n), Verb: Get, Shard: shard.ID(n % shard.MaxShards), After: shard.Position(n), MaxAge: shard.MaxAge, Keys: [][]byte{value}}
		answer := Response{Call: CallID(n), Verb: Get, Position: shard.Position(n), Rows: []shard.Row{{Value: value, Version: shard.Position(n - 1), ExpiresAt: shard.WallTime(n)}}}
		if _, plain := new(PlainGet).Decode(get.Append(Untold.Append(nil)), new(Sent)); !plain {
			f.Errorf("%+v is not plain", get)
		}
		if _, plain := new(Response).decodePlain(answer.Append(nil)); !plain {
			f.Errorf("%+v is not plain", answer)
		}
		for _, frame := range [][]byte{get.Append(nil), get.Append(Untold.Append(nil)), answer.Append(nil)} {
			for end := range min(len(frame), 40) {
				f.Add(frame[:end])
			}
			f.Add(frame[:len(frame)-1])
			f.Add(append(frame, "next"...))
		}
	}
	for _, r := range everyRequest() {
		r.Keys = r.Keys[:min(1, len(r.Keys))]
		f.Add(r.Append(nil))
	}
	for _, r := range everyResponse() {
		r.Rows = r.Rows[:min(1, len(r.Rows))]
		f.Add(r.Append(nil))
	}
}

func FuzzPlainCodingMatchesTheWalks(f *testing.F) {
	plainSeeds(f)
	f.Fuzz(func(t *testing.T, frame []byte) {
		var get PlainGet
		var sent Sent
		if rest, plain := get.Decode(frame, &sent); plain {
			var got, want Request
			get.Fill(&got, sent)
			if wantRest, err := want.Decode(frame); err != nil || !reflect.DeepEqual(got, want) || len(rest) != len(wantRest) {
				t.Errorf("decoded %+v, want %+v and %v", got, want, err)
			}
		}
		var request Request
		if _, err := request.Decode(frame); err == nil && request.IsPlainGet() {
			request.Sent, request.Deadline, request.Forward, request.Late = Sent{}, 0, 0, false
			get = PlainGet{request.Call, shard.Key{Shard: request.Shard, Key: request.Keys[0]}, request.After, request.MaxAge}
			if got, want := get.Append(nil), request.Append(nil); !bytes.Equal(got, want) {
				t.Errorf("encoded %x, want %x", got, want)
			}
		}
		var got, want Response
		if rest, plain := got.decodePlain(frame); plain {
			c := codec{buf: frame, decoding: true}
			if want.walk(&c); c.err() != nil || !reflect.DeepEqual(got, want) || len(rest) != len(c.buf) {
				t.Errorf("decoded %+v, want %+v and %v", got, want, c.err())
			}
			c = codec{}
			if want.walk(&c); !got.isPlain() || !bytes.Equal(got.Append(nil), c.buf) {
				t.Errorf("encoded %x, want %x", got.Append(nil), c.buf)
			}
		}
	})
}
