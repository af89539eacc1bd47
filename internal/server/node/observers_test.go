package node

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/storage/folder"
	"github.com/cascade-kv/cascade/internal/wire"
)

// countStacks returns how many goroutines are inside a function.
func countStacks(function string) int {
	buf := make([]byte, 16<<20)
	return strings.Count(string(buf[:runtime.Stack(buf, true)]), function+"(")
}

func TestACrowdOfObserversTakesFewSteps(t *testing.T) {
	const crowd = 50
	n := new(node)
	n.reads.init(n, 1)
	var err error
	if n.folder, err = folder.Open("n0", vfs.NewMem(), "n0"); err != nil {
		t.Fatal(err)
	}
	handler := n.httpHandler()
	n.serving.Store(true)
	observers := []func(){
		func() { handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/readyz", nil)) },
		func() { _ = n.describe(&wire.Request{Verb: wire.Inspect}, nil) },
	}
	n.engine.mu.Lock()
	var asking sync.WaitGroup
	for range crowd {
		for _, observe := range observers {
			asking.Go(observe)
		}
	}
	for countStacks("sync.(*Mutex).lockSlow") < crowd*len(observers) {
		time.Sleep(time.Millisecond)
	}
	if queued := countStacks("(*engine).lock"); queued > len(observers) {
		t.Errorf("%d observers are ahead of the protocol's next step", queued)
	}
	n.engine.mu.Unlock()
	asking.Wait()
}

// The goroutine that has the lock stands for a queue of any length: the look needs no place in it.
func TestALookIsServedByWhicheverStepComesNext(t *testing.T) {
	var e engine
	e.mu.Lock()
	defer e.mu.Unlock()
	looked := make(chan *core.Core)
	go func() {
		var seen *core.Core
		e.look(func(c *core.Core) { seen = c })
		looked <- seen
	}()
	for !e.looks.any.Load() {
		runtime.Gosched()
	}
	stepping := new(core.Core)
	e.looks.serve(stepping)
	if <-looked != stepping {
		t.Error("the look was not taken")
	}
}

func TestOverloadIsLoggedAndCalmIsNot(t *testing.T) {
	for name, test := range map[string]struct {
		happen func(*load)
		want   string
	}{
		"calm":    {func(l *load) { l.lockWaits.Add(time.Millisecond) }, ""},
		"a wait":  {func(l *load) { l.turnWaits.Add(time.Second) }, "turn_wait_p99=1"},
		"refusal": {func(l *load) { l.noteRefusal(wire.Refuse(wire.Overloaded, "no")) }, "writes_overloaded=1"},
	} {
		var l load
		var log strings.Builder
		before := l.totals()
		test.happen(&l)
		l.totals().logSince(before, slog.New(slog.NewTextHandler(&log, nil)))
		if !strings.Contains(log.String(), test.want) || test.want == "" && log.Len() > 0 {
			t.Errorf("%s: logged %q", name, log.String())
		}
	}
}

func TestASharedLookIsNeverOlderThanItsCall(t *testing.T) {
	var s shared[int64]
	var changes atomic.Int64
	var asking sync.WaitGroup
	for range 16 {
		asking.Go(func() {
			for range 200 {
				if own, seen := changes.Add(1), s.get(changes.Load); seen < own {
					t.Errorf("after change %d, a look showed %d", own, seen)
				}
			}
		})
	}
	asking.Wait()
}
