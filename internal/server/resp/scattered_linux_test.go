package resp

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

// While it has no connection to a key's owner, GLIDE picks a random node for each command of a batch.
func TestABatchThatGlideScattersKeepsItsOrder(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "glide-pipeline-swaps-writes", "passed the first")
	p := newOwnerPair(t, shard.Level4, "n2")
	key, first, second := p.keyOf("n2"), p.dial(t, 0), p.dial(t, 1)
	for _, c := range []*client{first, second} {
		c.play("CLIENT SETINFO LIB-NAME GlideJS => +OK\nPING => +PONG")
	}
	h := p.holdEarlier()
	first.send("SET " + key + " earlier\r\n")
	<-h.arrived
	second.play("SET " + key + " second => +OK")
	passed := h.overtook.Load()
	close(h.passed)
	if first.expect("the first write", first.receive(), "+OK"); passed {
		bug.Error("the second write passed the first")
	}
}
