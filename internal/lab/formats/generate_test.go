package formats

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/admin/backup"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/storage/folder"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/storage/wal"
)

var generate = flag.Bool("generate", false, "write the fixture of the present formats")

// What a fixture holds.
const (
	clusterName = "cluster"
	backupName  = "backup"
	rowsName    = "rows.json"
	counterKey  = "counter"
)

var present = fmt.Sprintf("testdata/folder%d-log%d-state%d-backup%d.zip", folder.Format, wal.Format, state.Format, backup.Format)

// row is what a key must hold. A fixture carries its own, so that the workload may change.
type row struct {
	Key, Value []byte
	Version    cascade.Position // Zero if it was deleted.
	ExpiresAt  time.Time
}

// scribe writes to a cluster, and notes what each key must then hold.
type scribe struct {
	t      *testing.T
	client *cascade.Client
	rows   map[string]row
}

func (s *scribe) put(key string, value []byte, expiresAt time.Time) {
	var options []cascade.WriteOption
	if !expiresAt.IsZero() {
		options = append(options, cascade.ExpiresAt(expiresAt))
	}
	w, err := s.client.Put(s.t.Context(), key, value, options...)
	must(s.t, err)
	s.rows[key] = row{[]byte(key), value, w.Position, expiresAt}
}

func (s *scribe) deleted(key string) { s.rows[key] = row{Key: []byte(key)} }

// writeEveryKind writes new keys, and changes those of the round before.
func (s *scribe) writeEveryKind(round int) {
	var never time.Time
	for i := range 20 {
		s.put(fmt.Sprintf("{u%d}:inbox:%d:%d", i%5, round, i), fmt.Append(nil, "message ", i), never)
	}
	s.put(fmt.Sprint("empty", round), nil, never)
	s.put(fmt.Sprint("\x00\xff binary", round), []byte{0, 0xff, '\n', 0x80}, never)
	s.put(fmt.Sprint("large", round), bytes.Repeat([]byte("0123456789"), 10_000), never)
	s.put(fmt.Sprint("expiring", round), []byte("one day"), time.Date(2200, 1, 1, 0, 0, round, 0, time.UTC))
	s.put("overwritten", fmt.Append(nil, round), never)
	for _, r := range []int{round, round + 1} {
		s.put(fmt.Sprint("deleted", r), []byte("gone"), never)
		s.put(fmt.Sprintf("{tag%d}:%d", r, round), []byte("gone"), never)
	}
	_, deleteErr := s.client.Delete(s.t.Context(), fmt.Sprint("deleted", round))
	_, tagErr := s.client.DeleteTag(s.t.Context(), fmt.Sprint("tag", round))
	s.deleted(fmt.Sprint("deleted", round))
	s.deleted(fmt.Sprintf("{tag%d}:%d", round, round))
	s.deleted(fmt.Sprintf("{tag%d}:%d", round, round-1))
	_, w, err := s.client.Increment(s.t.Context(), counterKey, 1, cascade.RequestID(fmt.Sprint("round", round)))
	must(s.t, errors.Join(deleteErr, tagErr, err))
	s.rows[counterKey] = row{Key: []byte(counterKey), Value: fmt.Append(nil, round), Version: w.Position}
}

// TestGenerate leaves one round of writes in the state, by a clean stop, and another
// only in the log, by a kill.
func TestGenerate(t *testing.T) {
	if !*generate {
		t.Skip("it runs with -generate")
	}
	dir := t.TempDir()
	options := devcluster.Options{Dir: filepath.Join(dir, clusterName), Nodes: 3, Shards: 2}
	s := scribe{t: t, rows: map[string]row{}}
	for round := 1; round <= 2; round++ {
		c := devclustertest.Start(t, options)
		s.client = dial(t, c)
		if s.writeEveryKind(round); round == 2 {
			run(t, c, "backup", filepath.Join(dir, backupName))
			for _, n := range c.Nodes {
				n.Pause() // So that none of them sees another die.
			}
			for _, n := range c.Nodes {
				n.Kill()
			}
		}
		c.Stop()
	}
	var rows []row
	for _, r := range s.rows {
		rows = append(rows, r)
	}
	writeJSON(t, filepath.Join(dir, rowsName), rows)
	forgetMachine(t, options.Dir)

	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	must(t, errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close()))
	must(t, os.WriteFile(present, packed.Bytes(), 0o600))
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
