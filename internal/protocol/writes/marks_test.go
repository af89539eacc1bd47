package writes

import (
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAPrimaryListsTheWatchesThatHaveNotEnded(t *testing.T) {
	p := &Term{copy: new(replica.Copy), index: &Index{receipts: new(receipts)}}
	watch := func(id shard.WatchID) shard.Mark { return shard.Mark{Subject: shard.MaxSubject, Watch: id} }
	open, ended, late := watch(shard.MaxWatchID), watch(2), watch(3)
	for i, m := range []shard.Mark{ended, open, late.As(shard.WatchEnded), ended.As(shard.WatchEnded), late} {
		p.index.receipts.add(shard.Receipt{Request: m.ID(), Position: shard.Position(i + 1), Time: shard.LogTime(i) * bucketSpan}, 1)
	}
	inquiry := shard.Inquiry([]byte("k"), []shard.Mark{watch(0)})
	if got := shard.MarksIn(shard.AnswerWith(p.findMarks(inquiry.Asked())).Pack().Unpack().Results); !slices.Equal(got, []shard.Mark{open}) {
		t.Errorf("it lists %v", got)
	}
	if p.index.receipts.forget(2 * shard.RequestMemory); p.findMarks(inquiry.Asked()) != nil {
		t.Error("a watch has outlasted its receipt")
	}
}
