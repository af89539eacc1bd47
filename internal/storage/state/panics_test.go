package state

import (
	"bytes"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

const injectedPanic = "a bug within a read"

func TestAPanicWithinAReadFailsOnlyItsRequest(t *testing.T) {
	const child = "CASCADE_TEST_PANICKING_READ"
	if os.Getenv(child) != "" {
		readWithPanic(t)
		return
	}
	bug := knownbug.Always(t, "panic-in-a-read-ends-the-node", "the panic ended the process")
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), child+"=1")
	said, err := cmd.CombinedOutput()
	if bytes.Contains(said, []byte("panic: "+injectedPanic)) {
		bug.Errorf("the panic ended the process with %v", err)
	} else if err != nil {
		t.Errorf("the process ended with %v:\n%s", err, said)
	}
}

// readWithPanic looks up a row whose file panics, and recovers as an evaluation does.
func readWithPanic(t *testing.T) {
	var armed atomic.Bool
	s := openSpacious(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") && armed.Load() {
			panic(injectedPanic)
		}
		return nil
	})))
	write(t, s, 0, shard.Effect{Kind: shard.Put, Key: []byte("k"), Value: uncached})
	check(t, s.Flush())
	defer func() {
		armed.Store(false)
		if recover() == nil {
			t.Error("the read did not reach the file")
		}
	}()
	armed.Store(true)
	_, _ = s.Lookup(0, []byte("k"))
}
