package wire

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// filled returns a T with a different value in every field, so that a walk which
// skips or swaps any does not round-trip.
func filled[T any]() (v T) {
	fill(reflect.ValueOf(&v).Elem(), new(uint64))
	return v
}

func fill(v reflect.Value, count *uint64) {
	*count++
	switch {
	case v.Type() == reflect.TypeFor[shard.Entry]():
		draft := shard.Draft{Epoch: 1, Effects: []shard.Effect{{Kind: shard.Delete, Key: []byte("k")}}}
		v.Set(reflect.ValueOf(draft.After(shard.Point{Position: shard.Position(*count)})))
	case v.Type() == reflect.TypeFor[shard.Type](): // No verb returns a collection.
	case v.CanUint():
		v.SetUint(*count | 1<<(v.Type().Bits()-1))
	case v.CanInt():
		v.SetInt(-int64(*count))
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString(string(rune('a' + *count)))
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), count)
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), count)
		}
	default:
		if v.Kind() == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		}
		for i := range v.Len() {
			fill(v.Index(i), count)
		}
	}
}

func everyMessage() (messages []Message) {
	for _, construct := range constructors {
		m := construct().next()
		fill(reflect.ValueOf(m).Elem(), new(uint64))
		switch m := m.(type) { // Only their successors carry these.
		case *Canvass:
			m.Intent.Roster, m.Intent.Plans = shard.Roster{}, nil
		case *Deposition:
			m.Broken, m.Intent.Plans = false, nil
		case *Claim:
			m.Intent.Plans = nil
		case *Testimony:
			m.Intent.Roster, m.Intent.Plans = shard.Roster{}, nil
		}
		messages = append(messages, m)
	}
	return messages
}

func encode(messages ...Message) []byte {
	var e Encoder
	for i, m := range messages {
		e.Add(77, shard.ID(i), m)
	}
	return e.Take()
}

func decode(frame []byte) (messages []Message, err error) {
	d := NewDecoder(frame)
	for _, m := d.Next(); m != nil; _, m = d.Next() {
		messages = append(messages, m)
	}
	return messages, d.Err()
}

func TestEveryMessageRoundTripsInOneFrame(t *testing.T) {
	d := NewDecoder(encode(everyMessage()...))
	for i, want := range everyMessage() {
		if id, got := d.Next(); d.From != 77 || int(id) != i || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v for shard %d, want %T %+v", got, id, want, want)
		}
	}
	if _, extra := d.Next(); extra != nil || d.Err() != nil {
		t.Errorf("the frame ends with %v, %v", extra, d.Err())
	}
}

func TestACutMessageIsMalformed(t *testing.T) {
	for _, m := range everyMessage() {
		frame := encode(m)
		for size := 2; size < len(frame); size++ {
			if got, err := decode(frame[:size]); len(got) > 0 || !errors.Is(err, ErrMalformed) {
				t.Errorf("%d of %d bytes of %T gave %v, %v", size, len(frame), m, got, err)
			}
		}
	}
}

func everyRequest() []Request {
	all := filled[Request]()
	all.Write.StartBy, all.Interest.Token = 0, "" // They are not sent.
	for i := range all.Interest.Audiences {
		all.Interest.Audiences[i].Patterns = 0 // Nor is this.
	}
	narrow := new(*all.Interest)
	narrow.Audiences, narrow.Prefixes, narrow.Until = nil, nil, 0
	requests := []Request{
		{Verb: Get, After: all.After, MaxAge: all.MaxAge, Keys: all.Keys},
		{Verb: Scan, After: all.After, MaxAge: all.MaxAge, Range: all.Range},
		{Verb: Follow, After: all.After, MaxAge: all.MaxAge, Tag: all.Tag},
		{Verb: Change, Write: all.Write}, {Verb: Measure, Since: all.Since},
		{Verb: Outline, Version: all.Version}, {Verb: OutlineAfresh, Version: all.Version},
		{Verb: Revise, Version: all.Version}, {Verb: Weigh}, {Verb: Holdouts}, {Verb: AgreedTime}, {Verb: WeighGroup}, {Verb: Locate}, {Verb: Describe}, {Verb: Inspect}, {Verb: Examine},
		{Verb: Renew, Generation: all.Generation}, {Verb: Reach}, {Verb: AdoptHomes, Homes: all.Homes}, {Verb: ReviseAfresh, Version: all.Version},
		{Verb: Cut, Keys: all.Keys}, {Verb: Trace, After: all.After, MaxAge: all.MaxAge, Keys: all.Keys, Values: true},
		{Verb: List, After: all.After, MaxAge: all.MaxAge, Listing: all.Listing},
		{Verb: Listen, After: all.After, MaxAge: all.MaxAge, Interest: narrow}, {Verb: CountListeners, Interest: narrow},
		{Verb: ListenWidely, After: all.After, MaxAge: all.MaxAge, Interest: all.Interest}, {Verb: ListenChanges, Interest: all.Interest},
	}
	for i := range requests {
		requests[i].Call, requests[i].Shard = all.Call, all.Shard
	}
	return requests
}

func everyResponse() []Response {
	all := filled[Response]()
	keyless := slices.Clone(all.Rows)
	for i := range keyless {
		keyless[i].Key = nil
	}
	responses := []Response{
		{Verb: Get, Rows: keyless}, {Verb: Scan, Rows: all.Rows}, {Verb: Change, Outcome: all.Outcome, Parts: all.Parts},
		{Verb: Follow, Entries: all.Entries}, {Verb: Locate, Config: all.Config}, {Verb: Describe, Document: all.Document},
		{Verb: Change, Refusal: *Refuse(Unavailable, "not here"), Config: all.Config}, {Verb: Reach, Outlook: all.Outlook, Via: all.Via, Config: all.Config},
		{Verb: ListenWidely, Entries: all.Entries}, {Verb: ListenChanges, Entries: all.Entries, Age: 200 * time.Millisecond, Unswept: 3 * time.Second}, {Verb: CountListeners, Document: all.Document},
		{Verb: Listen, Entries: all.Entries}, {Verb: Trace, Entries: all.Entries}, {Verb: List, Rows: []shard.Row{{Key: []byte("k"), ExpiresAt: 1}}, Count: all.Count, Document: all.Document},
	}
	for i := range responses {
		responses[i].Call, responses[i].Position = all.Call, all.Position
	}
	return responses
}

// call is a Request or a Response.
type call[T any] interface {
	*T
	Append(frame []byte) []byte
	Decode(frame []byte) ([]byte, error)
}

func roundTrip[T any, P call[T]](t *testing.T, want T) {
	t.Helper()
	frame := P(&want).Append(nil)
	var got T
	if rest, err := P(&got).Decode(append(frame, 9)); err != nil || len(rest) != 1 || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v with %d bytes left, want %+v", got, err, len(rest), want)
	}
	for size := range frame {
		if _, err := P(new(T)).Decode(frame[:size]); !errors.Is(err, ErrMalformed) {
			t.Errorf("%d of %d bytes of %+v gave %v", size, len(frame), want, err)
		}
	}
}

func TestRequestsAndResponsesRoundTrip(t *testing.T) {
	for _, r := range everyRequest() {
		roundTrip(t, r)
	}
	for _, r := range everyResponse() {
		roundTrip(t, r)
	}
}

func TestCheckNamesBadInput(t *testing.T) {
	key := []byte("bar") // In shard 0 of 2, unlike "foo".
	change := func(ops ...shard.Op) Request { return Request{Verb: Change, Write: shard.Write{Ops: ops}} }
	series := func(parts ...shard.Part) Request {
		return Request{Verb: Change, Write: shard.Write{Ops: slices.Repeat([]shard.Op{{Kind: shard.OpPut, Key: key}}, 2), Parts: parts}}
	}
	largest := shard.Op{Kind: shard.OpPut, Key: key, Value: make([]byte, shard.MaxValueBytes)}
	for name, c := range map[string]struct {
		request Request
		want    Code
	}{
		"a good read":      {Request{Verb: Get, Keys: [][]byte{key}, MaxAge: shard.MaxAge}, OK},
		"a good write":     {change(largest), OK},
		"no such shard":    {Request{Verb: Locate, Shard: 2}, Invalid},
		"too old":          {Request{Verb: Get, Keys: [][]byte{key}, MaxAge: shard.MaxAge + 1}, Invalid},
		"no key":           {Request{Verb: Get}, Invalid},
		"the wrong shard":  {Request{Verb: Get, Keys: [][]byte{[]byte("foo")}}, Invalid},
		"a long key":       {Request{Verb: Get, Keys: [][]byte{make([]byte, shard.MaxKeyBytes+1)}}, TooLarge},
		"an untagged scan": {Request{Verb: Scan, Range: shard.Range{Prefix: key, Limit: 1}}, Invalid},
		"an empty page":    {Request{Verb: Scan, Range: shard.Range{Prefix: []byte("{bar}")}}, Invalid},
		"an unknown op":    {change(shard.Op{Key: key}), Invalid},
		"a long part":      {series(shard.Part{ID: shard.RequestID{1}, Ops: 3}), Invalid},
		"a short part":     {series(shard.Part{ID: shard.RequestID{1}, Ops: 1}), Invalid},
		"an unnamed part":  {series(shard.Part{Ops: 2}), Invalid},
		"a good series":    {series(shard.Part{ID: shard.RequestID{1}, Ops: 1}, shard.Part{ID: shard.RequestID{2}, Ops: 1}), OK},
		"a large value":    {change(shard.Op{Kind: shard.OpPut, Key: key, Value: append(largest.Value, 0)}), TooLarge},
		"a large batch":    {change(slices.Repeat([]shard.Op{largest}, 4)...), TooLarge},
	} {
		got := OK
		if refusal := c.request.Check(2); refusal != nil {
			got = refusal.Code
		}
		if got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

// The fuzz tests require that any bytes either fail to decode, or decode to
// something that survives another round trip.

func FuzzPeerFrame(f *testing.F) {
	for _, m := range everyMessage() {
		f.Add(encode(m))
		f.Add(encodeWithRepeats(m, m))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		first, _ := decode(frame)
		if second, err := decode(encodeWithRepeats(first...)); len(first) > 0 && (err != nil || !reflect.DeepEqual(first, second)) {
			t.Errorf("%+v came back as %+v, %v", first, second, err)
		}
	})
}

func reencode[T any, P call[T]](t *testing.T, frame []byte) (first T, ok bool) {
	if _, err := P(&first).Decode(frame); err != nil {
		return first, false
	}
	var second T
	clean := P(&first).Append(nil)
	if _, err := P(&second).Decode(clean); err != nil || !bytes.Equal(P(&second).Append(nil), clean) {
		t.Errorf("%+v came back as %+v, %v", first, second, err)
	}
	return first, true
}

func FuzzRequest(f *testing.F) {
	for _, r := range everyRequest() {
		r.Shard = 0
		f.Add(r.Append(nil))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if r, ok := reencode[Request](t, frame); ok {
			_ = r.Check(1) // It must not panic.
		}
	})
}

func FuzzResponse(f *testing.F) {
	for _, r := range everyResponse() {
		f.Add(r.Append(nil))
	}
	f.Fuzz(func(t *testing.T, frame []byte) { reencode[Response](t, frame) })
}

func TestReleasedKindsKeepTheirNumbers(t *testing.T) {
	if got := kinds[reflect.TypeOf(&Deposition{})]; got != 32 {
		t.Errorf("Deposition is kind %d", got)
	}
	if got := kinds[reflect.TypeOf(&WantChanges{})]; got != 39 {
		t.Errorf("WantChanges is kind %d", got)
	}
}
