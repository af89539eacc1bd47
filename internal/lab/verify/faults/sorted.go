package faults

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/verify/workload"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A node with little memory flushes about once for each part, so this small input makes
// more flushes than a gigabyte does by default.
const (
	sortedRows   = 24 << 10
	sortedParts  = 128
	sortedBytes  = 4 << 10
	sortedShards = 160
	sortedMemory = 32 << 20
	lastWords    = 200 // Of a failed import's output.
)

// sortedImport imports rows shard by shard, as an export has them. It uses a cluster of its
// own, since other writes would spoil the order in which the rows reach the disks.
func (n *nemesis) sortedImport() {
	defer n.begin("import rows in key order into a quiet cluster")()
	n.inScratch(func(dir string) bool {
		return n.expect(fmt.Sprintf("an import in key order ends within %v, and stores every row", healLimit), n.importSorted(dir))
	})
}

func (n *nemesis) importSorted(dir string) error {
	ctx, cancel := context.WithTimeout(n.ctx, healLimit)
	defer cancel()
	target, err := devcluster.Start(ctx, devcluster.Options{
		Binary: n.primary().Argv[0], Dir: filepath.Join(dir, "cluster"), Nodes: shard.FullSet, Shards: sortedShards, Memory: sortedMemory,
	})
	if err != nil {
		return err
	}
	defer target.Stop()
	if err := target.WaitReady(ctx); err != nil {
		return err
	}
	input := &parts{ctx: ctx, keys: sortedKeys(), rows: newDump()}
	cmd := command(ctx, target, "import", "-", addrFlag(target))
	cmd.Stdin = input
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("cascade import: %w: %s", err, out[max(0, len(out)-lastWords):])
	}
	got, err := export(ctx, target, "export")
	if err != nil {
		return err
	}
	return errors.Join(got.equals(input.rows), target.Crashes())
}

func sortedKeys() []string {
	keys := make([]string, sortedRows)
	for i := range keys {
		keys[i] = fmt.Sprintf("sorted-%06d", i)
	}
	shardOf := func(key string) shard.ID { return shard.Of([]byte(key), sortedShards) }
	slices.SortStableFunc(keys, func(a, b string) int { return cmp.Compare(shardOf(a), shardOf(b)) })
	return keys
}

// parts is an input that pauses after each part, so that the import writes them one by one.
type parts struct {
	ctx   context.Context
	keys  []string // Those that are left.
	lines bytes.Buffer
	rows  dump // Those that were read.
}

func (p *parts) Read(dst []byte) (int, error) {
	if p.lines.Len() == 0 && len(p.keys) > 0 && workload.Sleep(p.ctx, pollPause) {
		for _, key := range p.keys[:sortedRows/sortedParts] {
			line := dumpLine{Key: key, Value: strings.Repeat(key, sortedBytes/len(key))}
			if err := json.NewEncoder(&p.lines).Encode(line); err != nil {
				return 0, err
			}
			p.rows.rows[key] = []byte(line.Value)
		}
		p.keys = p.keys[sortedRows/sortedParts:]
	}
	return p.lines.Read(dst)
}
