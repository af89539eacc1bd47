package route

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/wire"
)

func tied(_ *wire.Request, r *wire.Response) bool {
	r.Refusal = wire.Refusal{Code: wire.Stale, Reason: wire.TwoClocks}
	return true
}

func TestAReadOutwaitsATiedFollowerWhileOthersHaveYetToAnswer(t *testing.T) {
	f := newFakeCluster(t)
	r := f.dial(t, Options{Prefer: "n3"})
	eventually(t, "n3 serves", func() bool { return must(t, r, get("k")) == "n3" })
	woken := time.Now().Add(2 * troubledAfter)
	for _, n := range f.nodes {
		n.behave(func(*wire.Request, *wire.Response) bool { time.Sleep(time.Until(woken)); return true })
	}
	f.nodes[3].behave(tied)
	if node := must(t, r, get("k")); node == "n3" {
		t.Error("the tied follower answered")
	}
}
