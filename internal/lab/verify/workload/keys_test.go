package workload

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

func TestOnlyTheWrittenBytesDecode(t *testing.T) {
	text := encode("k", 7)
	if got := saw("k", 1, text, true, 0).Value; got != 7 {
		t.Errorf("got %v, want 7", got)
	}
	for _, item := range []history.Item{
		saw("other", 1, text, true, 0), saw("k", 1, text[:len(text)-1], true, 0), saw("k", 1, nil, true, 0),
		saw("k", history.CounterSlot, text, true, 0),
	} {
		if item.Value != history.Garbled {
			t.Errorf("got %v, want it garbled", item)
		}
	}
}

func TestAPageSpeaksForTheKeysThatItSkips(t *testing.T) {
	h := &history.Header{Recorder: "a"}
	rows := func(slots ...history.Slot) (rows []row) {
		for _, slot := range slots {
			rows = append(rows, row{key: h.Key(0, slot), value: encode(h.Key(0, slot), 9)})
		}
		return rows
	}
	down := page{first: 3, slots: 8, limit: 2, reverse: true}
	items, err := down.items(h, 0, rows(2))
	if want := []history.Item{{Slot: 3}, {Slot: 2, Value: 9}}; err != nil || !slices.Equal(items, want) {
		t.Errorf("got %v, %v; want %v", items, err, want)
	}
	if items, err = down.items(h, 0, nil); err != nil || len(items) != 4 {
		t.Errorf("an empty page gave %v, %v; want slots 3 to 0 absent", items, err)
	}
	for _, bad := range [][]row{rows(1, 2), rows(2, 2), rows(4), rows(3, 2, 1)} {
		if _, err := down.items(h, 0, bad); !errors.Is(err, errMalformed) {
			t.Errorf("%v gave %v, want it malformed", bad, err)
		}
	}
}

func TestOnlyAPromiseMakesAWriteRefused(t *testing.T) {
	put := &history.Op{Kind: history.Put, Items: []history.Item{{Action: history.Stored}}}
	for err, want := range map[error]history.Result{
		cascade.ErrUnavailable: history.Refused, cascade.ErrOverloaded: history.Refused,
		cascade.ErrUnknown: history.Unknown, io.EOF: history.Unknown, context.DeadlineExceeded: history.Unknown,
		cascade.ErrConflict: history.Malformed, // It had no condition.
	} {
		if got := resultOf(put, err); got != want {
			t.Errorf("%v gave %v, want %v", err, got, want)
		}
	}
}
