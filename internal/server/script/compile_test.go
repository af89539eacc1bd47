package script

import (
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/wait"
)

// A fleet that has reconnected loads its scripts on thousands of connections at once.
func TestACrowdOfChecksHoldsNoTrees(t *testing.T) {
	const crowd, mostBytesEach = 300, 32 << 10
	source, before := []byte(strings.Repeat("do local a=1+2 end ", longSourceBytes/20)), inUse()
	for range cap(checks) {
		checks <- struct{}{}
	}
	var all sync.WaitGroup
	for range crowd {
		all.Go(func() {
			if problem := Check(source); problem != "" {
				t.Error(problem)
			}
		})
	}
	wait.Poll{Every: time.Millisecond, For: time.Minute}.Until(t, "the crowd waits", func() bool {
		stacks := make([]byte, 1<<20)
		return strings.Count(string(stacks[:runtime.Stack(stacks, true)]), "script.Check(") == crowd
	})
	if each := (max(inUse(), before) - before) / crowd; each > mostBytesEach {
		t.Errorf("each waits with %d bytes", each)
	}
	for range cap(checks) {
		<-checks
	}
	all.Wait()
}
