// Go 1.26 can crash if timers of virtual time fire on several threads under the race detector.
// See journal/fair-runs.md.
//go:build !race

package resp

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// The restorer puts a task back as Celery does. Each of the other worker's writes arrives before the WATCH,
// so Valkey would run the first transaction.
func TestAWatchWinsAtLastAgainstPlainWriters(t *testing.T) {
	bug := knownbug.Always(t, "watch-never-wins-a-busy-key", "lost all")
	const tries, commit = 50, 70 * time.Millisecond
	won := false
	synctest.Test(t, func(t *testing.T) {
		f := newFake()
		f.intercept = func(*wire.Request) *wire.Refusal {
			time.Sleep(commit)
			return nil
		}
		_, connect := f.serveVirtually(t, Options{Level: atLevel(shard.Level6)})
		restorer, worker := connect(), connect()
		restorer.play("HSET {q}unacked mine task => :1")
		for i := 0; i < tries && !won; i++ {
			worker.send(encode("HSET", "{q}unacked", fmt.Sprint(i), "task"))
			time.Sleep(commit / 2)
			restorer.play("WATCH {q}unacked => +OK\nHGET {q}unacked mine => 'task'")
			reply := restorer.transact([]string{encode("HDEL", "{q}unacked", "mine"), encode("RPUSH", "{q}celery", "task")})
			if won = reply != "*-1"; won {
				restorer.expect("EXEC", reply, "[:1 :1]")
			}
			worker.expect("HSET", worker.receive(), ":1")
		}
	})
	if !won {
		bug.Errorf("the transaction lost all %d tries", tries)
	}
}
