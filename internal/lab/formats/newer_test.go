package formats

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/storage/folder"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/storage/wal"
)

// These spell out the few bytes that every later format must keep.

func newerLabel(t *testing.T, dir string) {
	text := fmt.Appendf(nil, `{"format":%d,"node":{"anything":"else"}}`, folder.Format+1)
	must(t, os.WriteFile(filepath.Join(dir, "cascade-node.copy"), fmt.Appendf(nil, "%016x\n%s", xxh3.Hash(text), text), 0o600))
}

func newerLog(t *testing.T, dir string) {
	sector := make([]byte, 512)
	binary.LittleEndian.PutUint32(sector[4+copy(sector[4:], "CASCADEL"):], wal.Format+1)
	binary.LittleEndian.PutUint32(sector, crc32.Checksum(sector[4:], crc32.MakeTable(crc32.Castagnoli)))
	must(t, os.WriteFile(filepath.Join(dir, "log", "head"), sector, 0o600))
}

func newerState(t *testing.T, dir string) {
	must(t, os.WriteFile(filepath.Join(dir, "state", fmt.Sprintf("marker.cascade.999999.v%d-1", state.Format+1)), nil, 0o600))
}

func fingerprint(t *testing.T, dir string) (all string) {
	must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		contents, _ := os.ReadFile(path) // A folder has none.
		all += fmt.Sprintf("%s %v %x\n", path, info.ModTime(), sha256.Sum256(contents))
		return err
	}))
	return all
}

// A label is missing too, which a node would otherwise mend at once.
func TestANewerFolderIsRefusedUntouched(t *testing.T) {
	c := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 2})
	_, err := dial(t, c).Put(t.Context(), "key", []byte("value"))
	must(t, err)
	for i, age := range []func(*testing.T, string){newerLabel, newerLog, newerState} {
		n := c.Nodes[i]
		n.Kill()
		age(t, n.Dir)
		must(t, os.Remove(filepath.Join(n.Dir, "cascade-node")))
		before := fingerprint(t, n.Dir)
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		out, err := exec.CommandContext(ctx, n.Argv[0], n.Argv[1:]...).CombinedOutput()
		cancel()
		if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 1 || !strings.Contains(string(out), "version of Cascade: its format is") {
			t.Errorf("%s ended with %v, and printed:\n%s", n.ID, err, out)
		}
		if after := fingerprint(t, n.Dir); after != before {
			t.Errorf("%s changed its folder from\n%s\nto\n%s", n.ID, before, after)
		}
	}
}
