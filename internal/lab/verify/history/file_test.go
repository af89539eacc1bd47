package history

import (
	"bufio"
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"
)

var sample = Op{
	Start: time.Second, End: 2 * time.Second, MaxAge: DefaultAge, Position: 1 << 52, After: 7, Error: "why",
	Tag: 1, Session: 3, Node: 1, Kind: Batch, Via: Extended, Result: Unknown, Flags: Repeated | Local,
	Items: []Item{{Slot: 2, Action: Expected, Value: Garbled, Version: 5}, {Slot: 2, Action: Deleted}},
}

func sampleFile(t testing.TB) []byte {
	path := filepath.Join(t.TempDir(), "history")
	w, err := Create(path, Header{Recorder: "a", Shards: 2, Nodes: []string{"n0"}, ShardOf: []int{0, 1}})
	if err != nil {
		t.Fatal(err)
	}
	w.Mark(Fault, 0, "kill n0")
	op := sample
	w.Begin(&op)
	op = sample
	w.Record(&op)
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func parse(data []byte) (*History, error) { return decode(bufio.NewReader(bytes.NewReader(data))) }

func TestRoundTrip(t *testing.T) {
	h, err := parse(sampleFile(t))
	if err != nil || h.Torn || !reflect.DeepEqual(h.Ops, []Op{sample}) || h.Events[0].Text != "kill n0" {
		t.Errorf("got %+v, %v", h, err)
	}
}

func TestAnUnfinishedFileIsTornAndKeepsItsOpenWrite(t *testing.T) {
	data := sampleFile(t)
	if h, err := parse(data[:len(data)-1]); err != nil || !h.Torn || len(h.Ops) != 1 || h.Ops[0].Result != Unknown || len(h.Events) != 1 {
		t.Errorf("got %+v, %v", h, err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(sampleFile(f))
	f.Add([]byte(magic))
	f.Add([]byte("something else"))
	f.Fuzz(func(t *testing.T, data []byte) {
		h, err := parse(data)
		if err != nil {
			return
		}
		for i := range h.Ops {
			if h.Describe(&h.Ops[i]) == "" {
				t.Error("an operation has no description")
			}
		}
	})
}
