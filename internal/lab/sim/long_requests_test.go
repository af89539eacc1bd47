package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/writes"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestW7ACrowdOfScriptsWithUndeclaredKeysFormsOneLine(t *testing.T) {
	const scripts = 40
	s, confirmed := beginColdStory(t), 0
	s.reads.quickest = 5 * time.Millisecond
	for i := range scripts {
		op := countingOp(shortScript, fmt.Sprint("{t}own", i), fmt.Sprint("{t}count", i))
		s.attempt(s.newWrite(0, op), s.named("primary")[0], localDelay, func(r writes.Result) {
			if r.Refusal == nil {
				confirmed++
			}
		})
	}
	s.advance(2 * time.Second)
	if confirmed != scripts || s.reads.works > 3*scripts {
		t.Errorf("%d of %d scripts were confirmed, after %d evaluations on workers", confirmed, scripts, s.reads.works)
	}
}

func TestW1AWriteThatFindsAKeyDueIsNotEvaluatedAgain(t *testing.T) {
	works := func(life time.Duration) int {
		s := beginColdStory(t)
		s.start(s.newWrite(0, shard.Op{Kind: shard.OpPut, Key: []byte("k"), Value: []byte("5"), Expiry: shard.ExpiryAfter, Number: life.Milliseconds()}))
		s.advance(patience)
		s.write(shard.OpIncrement, "k") // It reserves the key, learns that it needs the time, and starts over after the deadline.
		s.advance(4 * coldWork)
		if got, due := string(s.row("k").Value), life < time.Minute; (got == "1") != due {
			t.Errorf("with a life of %v, the count is %q", life, got)
		}
		return s.reads.works
	}
	if due, alive := works(coldWork*3/4), works(time.Hour); due != alive {
		t.Errorf("workers evaluated it %d times, and %d times when the key was alive", due, alive)
	}
}
