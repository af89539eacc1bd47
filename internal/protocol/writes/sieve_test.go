package writes

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestASieveHasAllItsIDsAndFewOthers(t *testing.T) {
	const clients, each = 200, 500
	var s sieve
	for i := range uint64(clients * each) {
		s.add(idOf(1+i%clients, i/clients))
	}
	claimed := 0
	for i := range uint64(clients * each) {
		if !s.mayHave(idOf(1+i%clients, i/clients)) {
			t.Fatalf("id %d is missing", i)
		}
		if s.mayHave(idOf(1+i%clients, each+i/clients)) {
			claimed++
		}
	}
	if claimed > clients*each/1000 {
		t.Errorf("it claims %d of %d new ids", claimed, clients*each)
	}
}

func TestAnInquiryForWatchesNeedsTheWholeIndex(t *testing.T) {
	watch := shard.Mark{Subject: 1, Watch: 2, Kind: shard.WatchBegun}
	inquiry := shard.Inquiry([]byte("k"), []shard.Mark{{Subject: watch.Subject}})
	var r receipts
	if !r.settles(&inquiry) {
		t.Error("a whole index does not answer it")
	}
	if r.older.add(watch.ID()); r.settles(&inquiry) {
		t.Error("it would be answered without a watch that was sieved")
	}
}
