package faults

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	client "github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/verify/workload"
)

const (
	// Ballast makes a shard take long enough to read for a fault to hit its donor midway.
	ballastRows  = 256
	ballastBytes = 64 << 10
	dumpPause    = 500 * time.Millisecond
	// dumpTime is about how long a backup or a restore takes.
	dumpTime = 200 * time.Millisecond
)

// dump is a backup or an export, read from its documented format by no code of the product.
type dump struct {
	rows      workload.Rows
	expiries  map[string]int64  // In Unix milliseconds.
	positions []client.Position // By shard. An export has none.
}

// dumpLine is one line of it, or of an import.
type dumpLine struct {
	Key       string `json:"key"`
	Value     string `json:"value,omitempty"`
	Bytes     []byte `json:"value_base64,omitempty"`
	ExpiresAt int64  `json:"expires_at_ms,omitempty"`
	Continues bool   `json:"continues,omitempty"` // It has further members of the collection on the line before.
}

// backUp keeps taking backups and exports during one of the single faults, and records
// each as a read. It then restores a backup.
func (n *nemesis) backUp() {
	n.ballast.Do(n.addBallast)
	n.inScratch(n.dumpAndRestore)
}

// inScratch runs play in a new folder, which stays if play fails.
func (n *nemesis) inScratch(play func(dir string) (held bool)) {
	dir, err := os.MkdirTemp(n.cluster.Dir, "dumps-")
	if n.must(err); err == nil && play(dir) {
		n.must(os.RemoveAll(dir))
	}
}

func (n *nemesis) dumpAndRestore(dir string) bool {
	folder, file := filepath.Join(dir, "backup"), filepath.Join(dir, "export")
	running, stop := context.WithCancel(n.ctx)
	var taking sync.WaitGroup
	var failures [2]error
	taking.Go(func() { failures[0] = n.keepDumping(running, "backup", folder, readBackup) })
	taking.Go(func() { failures[1] = n.keepDumping(running, "export", file, readExport) })
	n.hold(0, dumpTime)
	single[n.IntN(len(single))].play(n)
	stop()
	taking.Wait()
	return n.expect("backups and exports finish, if need be with --resume", errors.Join(failures[:]...)) &&
		n.expect("a restored cluster holds the backup's rows", n.restore(folder, filepath.Join(dir, "cluster"), nil))
}

func ballastKey(i int) string { return fmt.Sprint("ballast-", i) }

func (n *nemesis) addBallast() {
	for i := range ballastRows {
		value := make([]byte, ballastBytes)
		_, _ = rand.Read(value) // It never fails.
		_, err := n.recorder.Client().Put(n.ctx, ballastKey(i), value, client.TTL(24*time.Hour))
		if err != nil {
			n.expect("a healthy cluster takes a write", err)
			return
		}
	}
}

// keepDumping runs a command again and again until running ends. The last result stays at path.
func (n *nemesis) keepDumping(running context.Context, command, path string, read func(string) (dump, error)) error {
	for run, more := 0, true; more; run, more = run+1, workload.Sleep(running, dumpPause) {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
		start, args := n.recorder.Now(), []string{command, path, addrFlag(n.cluster)}
		err := n.dumpOnce(run, path, args)
		if err != nil {
			n.log.Info("a command must be resumed", "error", err)
			err = n.within(healLimit, func() error { return cascade(n.ctx, n.cluster, append(args, "--resume")...) })
		}
		if err != nil {
			return err
		}
		d, err := read(path)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		for i := range ballastRows {
			if key := ballastKey(i); len(d.rows[key]) != ballastBytes || d.expiries[key] == 0 {
				return fmt.Errorf("%s has %d bytes for %s, which expire at %d", path, len(d.rows[key]), key, d.expiries[key])
			}
		}
		n.recorder.RecordDump(start, d.rows, d.positions)
	}
	return nil
}

// dumpOnce kills every second run, each a little later than the last.
func (n *nemesis) dumpOnce(run int, path string, args []string) error {
	if run%2 == 0 {
		return cascade(n.ctx, n.cluster, args...)
	}
	brief, stop := context.WithTimeout(n.ctx, dumpTime*time.Duration(run%8)/8)
	defer stop()
	err := cascade(brief, n.cluster, args...)
	if info, absent := os.Stat(path); absent == nil && !info.IsDir() && brief.Err() != nil {
		return nil // An export's file appears only when it is whole.
	}
	if err != nil && brief.Err() != nil && cascade(n.ctx, n.cluster, "restore", path, "--check") == nil {
		return nil // A backup that was killed with all its work done cannot be resumed.
	}
	return err
}

// sequel goes on with a cluster that holds just these rows, from the backup in folder.
type sequel func(ctx context.Context, target *devcluster.Cluster, folder string, rows dump) error

// restore fills a cluster of another size, while one of its nodes and the command are killed.
func (n *nemesis) restore(folder, dir string, then sequel) error {
	want, err := readBackup(folder)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(n.ctx, 2*healLimit)
	defer cancel()
	target, err := devcluster.Start(ctx, devcluster.Options{Binary: n.primary().Argv[0], Dir: dir, Nodes: 4, Shards: 3})
	if err != nil {
		return err
	}
	defer target.Stop()
	if err := target.WaitReady(ctx); err != nil {
		return err
	}
	addr, victim := addrFlag(target), target.Nodes[n.IntN(len(target.Nodes))]
	killed := make(chan struct{})
	defer time.AfterFunc(time.Duration(n.Int64N(int64(dumpTime))), func() { victim.Kill(); close(killed) }).Stop()
	brief, stop := context.WithTimeout(ctx, time.Duration(n.Int64N(int64(2*dumpTime))))
	defer stop()
	// If the first was killed with all its work done, the second rightly refuses. The rows decide.
	var refusal error
	if cascade(brief, target, "restore", folder, addr) != nil {
		refusal = cascade(ctx, target, "restore", folder, addr, "--resume")
	}
	got, err := export(ctx, target, "export")
	if err == nil {
		err = got.equals(want)
	}
	if err != nil {
		return errors.Join(err, refusal)
	}
	if then == nil {
		return nil
	}
	<-killed
	return then(ctx, target, folder, want)
}

// export returns a cluster's rows, by way of a new file in its folder.
func export(ctx context.Context, c *devcluster.Cluster, name string) (dump, error) {
	file := filepath.Join(c.Dir, name)
	if err := cascade(ctx, c, "export", file, addrFlag(c)); err != nil {
		return dump{}, err
	}
	return readExport(file)
}

// equals lets the rows whose time has passed be absent.
func (d dump) equals(want dump) error {
	now := time.Now().UnixMilli()
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(d.rows)), maps.Keys(want.rows)) {
		value, present := d.rows[key]
		wanted, known := want.rows[key]
		if at := want.expiries[key]; !present && at != 0 && at <= now {
			continue
		}
		if present != known || !bytes.Equal(value, wanted) || d.expiries[key] != want.expiries[key] {
			return fmt.Errorf("%s holds %.40q until %d, want %.40q until %d", key, value, d.expiries[key], wanted, want.expiries[key])
		}
	}
	return nil
}

func newDump() dump { return dump{rows: workload.Rows{}, expiries: map[string]int64{}} }

func readExport(path string) (dump, error) {
	d := newDump()
	lines, err := os.ReadFile(path)
	return d, errors.Join(err, d.addLines(lines))
}

func readBackup(folder string) (dump, error) {
	var manifest struct {
		Shards []struct{ Position client.Position }
	}
	d := newDump()
	text, err := os.ReadFile(filepath.Join(folder, "manifest.json"))
	if err = errors.Join(err, json.Unmarshal(text, &manifest)); err != nil {
		return d, err
	}
	decoder, err := zstd.NewReader(nil)
	if err != nil {
		return d, err
	}
	defer decoder.Close()
	for id, part := range manifest.Shards {
		packed, readErr := os.ReadFile(filepath.Join(folder, fmt.Sprintf("shard-%05d.jsonl.zst", id)))
		lines, unpackErr := decoder.DecodeAll(packed, nil)
		err = errors.Join(err, readErr, unpackErr, d.addLines(lines))
		d.positions = append(d.positions, part.Position)
	}
	return d, err
}

func (d dump) addLines(lines []byte) error {
	var lastKey string
	for line := range bytes.Lines(lines) {
		var row dumpLine
		if err := json.Unmarshal(line, &row); err != nil {
			return err
		}
		if row.Continues && row.Key == lastKey {
			continue
		}
		lastKey = row.Key
		if _, repeated := d.rows[row.Key]; repeated {
			return fmt.Errorf("the key %q is there twice", row.Key)
		}
		d.rows[row.Key], d.expiries[row.Key] = append(row.Bytes, row.Value...), row.ExpiresAt
	}
	return nil
}
