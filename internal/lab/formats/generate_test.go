package formats

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/backup"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/folder"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/storage/wal"
)

var (
	generate = flag.Bool("generate", false, "write the fixture of the present formats")
	release  = flag.String("release", "", "with -generate, write that of this binary instead, which is named cascade-COMMIT")
)

// What a fixture holds. Those from before c8817e44 have only the first three, and only strings.
const (
	clusterName = "cluster"
	backupName  = "backup"
	rowsName    = "rows.json"
	archiveName = "archive"
	repliesName = "replies.json"
	homeName    = "home.json" // The tag of homedUser in homeRegion.

	homeRegion = "r0"
	homedUser  = "u42"
)

var present = fmt.Sprintf("testdata/folder%d-log%d-state%d-backup%d-level%d.zip", folder.Format, wal.Format, state.Format, backup.Format, shard.NewestLevel)

// TestGenerate leaves one round of writes in the state, by a clean stop, and another
// only in the log, by a kill. The archive has the first in its bases, and the second in its segments.
func TestGenerate(t *testing.T) {
	if !*generate {
		t.Skip("it runs with -generate")
	}
	binary, path := *release, "testdata/release-"+strings.TrimPrefix(filepath.Base(*release), "cascade-")+".zip"
	if binary == "" {
		binary, path = devclustertest.Binary(t), present
	}
	dir := t.TempDir()
	options := devcluster.Options{Binary: binary, Dir: filepath.Join(dir, clusterName), Nodes: 3, Shards: 2, Homes: []shard.Region{homeRegion}}
	c := devclustertest.Start(t, options)
	s := scribe{t: t, client: dial(t, c), rows: map[string]row{}}
	s.writeEveryKind(1)
	c.Stop()

	c = devclustertest.Start(t, options)
	s.client = dial(t, c)
	archiver := startArchiver(t, c, filepath.Join(dir, archiveName))
	s.writeEveryKind(2)
	archiver.Terminate()
	run(t, c, "backup", filepath.Join(dir, backupName))
	writeJSON(t, filepath.Join(dir, homeName), homeTag(t, s.client))
	for _, n := range c.Nodes {
		n.Pause() // So that none of them sees another die.
	}
	for _, n := range c.Nodes {
		n.Kill()
	}
	c.Stop()
	writeJSON(t, filepath.Join(dir, rowsName), slices.Collect(maps.Values(s.rows)))
	writeJSON(t, filepath.Join(dir, repliesName), s.replies)
	forgetMachine(t, options.Dir)

	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	must(t, errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close()))
	must(t, os.WriteFile(path, packed.Bytes(), 0o600))
}

// startArchiver returns once the archive has its bases.
func startArchiver(t *testing.T, c *devcluster.Cluster, dest string) *devcluster.Process {
	argv := []string{c.Nodes[0].Argv[0], "backup", dest, "--follow", "--addr", c.Addr()}
	p := &devcluster.Process{Name: "archiver", Log: filepath.Join(t.TempDir(), "log"), Argv: argv}
	must(t, p.Restart())
	t.Cleanup(p.Kill)
	for deadline := time.Now().Add(patience); !strings.Contains(p.LogTail(), "ready"); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the archiver is not ready:\n%s", p.LogTail())
		}
	}
	return p
}

// forgetMachine removes where a cluster ran, so that it takes any free ports.
func forgetMachine(t *testing.T, dir string) {
	path := filepath.Join(dir, "dev.json")
	var settings map[string]json.RawMessage
	readJSON(t, path, &settings)
	for _, field := range []string{"base_port", "dir", "inode"} {
		delete(settings, field)
	}
	writeJSON(t, path, settings)
	for _, name := range []string{"cluster.json", "logs", "control/c0/fixtures"} { // The last holds a key that etcd draws again.
		must(t, os.RemoveAll(filepath.Join(dir, name)))
	}
	links, err := filepath.Glob(filepath.Join(dir, "nodes", "*", "boots.link")) // An archive holds none, and a copy needs none.
	must(t, err)
	member := filepath.Join(dir, "control/c0/member")
	for _, link := range append(links, filepath.Join(member, "identity.link"), filepath.Join(member, "identity.marks")) {
		must(t, os.RemoveAll(link))
	}
}

func writeJSON[T any](t *testing.T, path string, v T) {
	text, err := json.Marshal(v)
	must(t, errors.Join(err, os.WriteFile(path, text, 0o600)))
}

func readJSON[T any](t *testing.T, path string, v *T) {
	text, err := os.ReadFile(path)
	must(t, errors.Join(err, json.Unmarshal(text, v)))
}
