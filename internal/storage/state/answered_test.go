package state

import (
	"bytes"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAnAnsweredReplyNeverReachesTheDisk(t *testing.T) {
	const answered, awaited, anothers = "Zq8Xw3Lk0Vb7Hn5Jd2Rf9Tg", "Pm4Yc6Su1Ea8Wi3Ko5Gx7Nb", "Ht2Dv9Qz4Bl6Mr0Uf8Ay1Cj"
	var entries []shard.Entry
	var last shard.Point
	pop := func(sender shard.Sender, serial shard.Serial, reply string) {
		outcome := shard.Outcome{Results: []int64{0}, Replies: [][]byte{[]byte(reply)}}.Pack()
		e := shard.Draft{Epoch: 1, Time: 1, Request: shard.CountedID(sender, serial), Answered: 1, Outcome: outcome}.After(last)
		entries, last = append(entries, e), e.Point
	}
	pop(1, 5, anothers)
	pop(2, 5, answered)
	pop(2, 6, awaited)
	s := openSpacious(t, nil)
	check(t, s.Apply(0, entries))
	for range 2 {
		got, err := s.Receipts(0)
		if err != nil || len(got) != 3 || got[1].Request != shard.CountedID(2, 5) || !got[1].Outcome.IsDropped() {
			t.Fatalf("the receipts are %+v, with %v", got, err)
		}
		if !bytes.Contains(got[0].Outcome, []byte(anothers)) || !bytes.Contains(got[2].Outcome, []byte(awaited)) {
			t.Errorf("a reply that may still be asked for is gone: %+v", got)
		}
		check(t, s.Flush())
	}
	if len(filesWith(t, s, answered)) > 0 || len(filesWith(t, s, awaited)) == 0 {
		t.Errorf("%v have the answered reply, and %v the other", filesWith(t, s, answered), filesWith(t, s, awaited))
	}
}
