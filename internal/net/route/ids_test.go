package route

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
)

func newestLevel() shard.Level { return shard.NewestLevel }

func TestASenderReportsNoOpenWriteAndEveryOtherInTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ids := NewIDs(2, newestLevel)
		var open []shard.RequestID
		for range rapid.IntRange(1, 200).Draw(t, "steps") {
			if len(open) > 0 && rapid.Bool().Draw(t, "close") {
				i := rapid.IntRange(0, len(open)-1).Draw(t, "which")
				ids.Close(1, open[i])
				open = slices.Delete(open, i, i+1)
				continue
			}
			var w shard.Write
			ids.Open(1, &w)
			receipt := shard.Receipt{Request: w.ID, Answered: w.Answered}
			if len(open) == 0 && w.Answered != 1 || len(open) > 0 && receipt.AnsweredUpTo() >= open[0].Serial() {
				t.Fatalf("write %d reports those up to %d, while these are open: %v", w.ID.Serial(), receipt.AnsweredUpTo(), open)
			}
			open = append(open, w.ID)
		}
	})
}

func TestASenderThatIsNeverIdleReportsItsWrites(t *testing.T) {
	const inFlight = 50
	ids := NewIDs(1, newestLevel)
	var open []shard.RequestID
	for range 100 * inFlight {
		var w shard.Write
		ids.Open(0, &w)
		if w.Answered > 2*inFlight+1 {
			t.Fatalf("it holds back %d outcomes", w.Answered)
		}
		open = append(open, w.ID)
		if len(open) > inFlight {
			ids.Close(0, open[0])
			open = open[1:]
		}
	}
}

func TestIDsCountUpwardInEachShardAndDifferBetweenSenders(t *testing.T) {
	ids := NewIDs(3, newestLevel)
	var first, otherShard, second, otherSender shard.Write
	ids.Open(1, &first)
	ids.Open(2, &otherShard)
	ids.Open(1, &second)
	NewIDs(3, newestLevel).Open(1, &otherSender)
	if second.ID.Serial() != first.ID.Serial()+1 || otherShard.ID == first.ID || otherSender.ID.Sender() == first.ID.Sender() {
		t.Errorf("the ids are %x, %x, %x and %x", first.ID, otherShard.ID, second.ID, otherSender.ID)
	}
}
