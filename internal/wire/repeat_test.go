package wire

import (
	"errors"
	"reflect"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func encodeWithRepeats(messages ...Message) []byte {
	var e Encoder
	for i, m := range messages {
		e.AddOrRepeat(77, shard.ID(i), m)
	}
	return e.Take()
}

// variants returns copies of a message, each with another of its numbers changed.
func variants(m Message) (all []Message) {
	var visit func(path []int, v reflect.Value)
	visit = func(path []int, v reflect.Value) {
		if v.Kind() == reflect.Struct {
			for i := range v.NumField() {
				visit(append(path, i), v.Field(i))
			}
		} else if (v.CanUint() || v.CanInt()) && !v.IsZero() {
			changed := reflect.New(reflect.TypeOf(m).Elem())
			changed.Elem().Set(reflect.ValueOf(m).Elem())
			changed.Elem().FieldByIndex(path).SetZero()
			all = append(all, changed.Interface().(Message))
		}
	}
	visit(nil, reflect.ValueOf(m).Elem())
	return all
}

func TestRepeatsKeepEveryDifferenceAndTheOrder(t *testing.T) {
	for _, m := range everyMessage() {
		if _, ok := m.(repeatable); !ok {
			continue
		}
		var want []Message
		for _, other := range variants(m) {
			want = append(want, m, m, &Ping{}, other, other)
		}
		if got, err := decode(encodeWithRepeats(want...)); err != nil || len(want) == 0 || !reflect.DeepEqual(got, want) {
			t.Errorf("%T came back as %+v, %v", m, got, err)
		}
	}
}

func TestACohortsAnswerHasItsWordsOnce(t *testing.T) {
	var want []Message
	for i := range 100 {
		m := filled[FullDeposition]()
		m.Intent.Epoch, m.Highest, m.Committed = shard.Epoch(i%3), shard.Epoch(i%5), shard.Position(i)
		want = append(want, &m)
	}
	frame := encodeWithRepeats(want...)
	if most := len(encode(want[0])) + 5*len(want); len(frame) > most {
		t.Errorf("the frame has %d bytes, want at most %d", len(frame), most)
	}
	d, read := NewDecoder(frame), 0
	for batch := d.Batch(nil, 7); len(batch) > 0; batch = d.Batch(batch, 7) {
		for _, got := range batch {
			if int(got.Shard) != read || !reflect.DeepEqual(got.Message, want[read]) {
				t.Fatalf("message %d is %+v of shard %d", read, got.Message, got.Shard)
			}
			read++
		}
	}
	if read != len(want) || d.Tally.Messages != 1 || d.Err() != nil {
		t.Errorf("read %d from %d whole messages: %v", read, d.Tally.Messages, d.Err())
	}
}

func TestARepeatNeedsAnOriginalInItsOwnFrame(t *testing.T) {
	m := filled[Announce]()
	var e Encoder
	e.AddOrRepeat(77, 0, &m)
	d := NewDecoder(e.Take())
	d.Next()
	d.Reset([]byte{77, byte(kinds[reflect.TypeOf(&m)] | repeatBit), 1, 1, 1})
	if _, got := d.Next(); got != nil || !errors.Is(d.Err(), ErrMalformed) {
		t.Errorf("a lone repeat gave %v, %v", got, d.Err())
	}
	e.AddOrRepeat(77, 1, &m)
	if got, err := decode(e.Take()); len(got) != 1 || err != nil {
		t.Errorf("the next frame gave %v, %v", got, err)
	}
}
