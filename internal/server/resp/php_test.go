//go:build compat

package resp

import (
	"bufio"
	"os/exec"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// readsAcross has phpredis take a map that names only the region's first server, and then read the other's key after a change.
func readsAcross(t *testing.T, change func(*region)) error {
	const script = `$r = new RedisCluster(null, [$argv[1]]); $r->get($argv[2]); echo "\n"; fgets(STDIN);
		for ($i = 0; $i < 25; $i++, usleep(100000)) $r->get($argv[2]);`
	r := newRegion(t, Options{})
	r.split.Store(true)
	php := exec.CommandContext(t.Context(), "php", "-r", script, r.addr, r.other)
	php.Dir = t.TempDir() // For its core.
	in, _ := php.StdinPipe()
	out, _ := php.StdoutPipe()
	if err := php.Start(); err != nil {
		t.Fatal(err)
	}
	if line, err := bufio.NewReader(out).ReadString('\n'); line != "\n" {
		t.Fatalf("PHP began with %q: %v", line, err)
	}
	change(r)
	_ = in.Close()
	return php.Wait()
}

func TestPhpredisOutlivesAnOwnerThatItsMapLacks(t *testing.T) {
	t.Parallel()
	if err := readsAcross(t, func(r *region) { r.split.Store(false) }); err != nil {
		t.Error(err)
	}
}

func TestPhpredisOutlivesACutWhoseHeirItsMapLacks(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "drain-crashes-phpredis", "segmentation fault") // It depends on the version.
	if err := readsAcross(t, func(r *region) { r.cutOff(t, true) }); err != nil {
		bug.Error(err)
	}
}
