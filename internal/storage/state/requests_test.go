package state

import (
	"encoding/binary"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
)

// checkRequestsBefore requires that the ids before a time, and then the receipts after those, leave none out.
func checkRequestsBefore(t rapid.TB, s *Store, id shard.ID, before shard.LogTime, all []shard.Receipt) {
	var (
		last shard.Receipt
		got  []shard.RequestID
		err  error
	)
	for more := true; more && err == nil; {
		more, err = s.RequestsAfter(id, &last, before, func(request shard.RequestID) { got = append(got, request) })
	}
	if len(got) > 0 && last.Time >= before {
		t.Fatalf("the ids reach to %d, and should end before %d", last.Time, before)
	}
	for more := true; more && err == nil; {
		more, err = s.ReceiptsAfter(id, last, func(r shard.Receipt) {
			if got, last = append(got, r.Request), r; r.Time < before {
				t.Fatalf("the ids before %d left out one from %d", before, r.Time)
			}
		})
	}
	same := func(request shard.RequestID, r shard.Receipt) bool { return request == r.Request }
	if tooOld := max(0, len(got)-len(all)); err != nil || !slices.EqualFunc(got[tooOld:], all, same) {
		t.Fatalf("got %d ids that are not those of the %d receipts: %v", len(got), len(all), err)
	}
}

func TestPagesOfIDsAndOfReceiptsMeet(t *testing.T) {
	s, err := Open(Options{Dir: t.TempDir()})
	check(t, err)
	defer s.Close()
	var last shard.Point
	var all []shard.Receipt
	for i := range 50_000 {
		d := shard.Draft{Epoch: 1, Time: shard.LogTime(i / 1000), Outcome: []byte{0, 2}}
		binary.LittleEndian.PutUint64(d.Request[:], uint64(i+1))
		e := d.After(last)
		check(t, s.Apply(0, []shard.Entry{e}))
		if all, last = append(all, e.Receipt()), e.Point; i == 25_500 {
			check(t, s.Flush())
		}
	}
	for _, before := range []shard.LogTime{0, 20, 25, 26, 45, 60} {
		checkRequestsBefore(t, s, 0, before, all)
	}
}
