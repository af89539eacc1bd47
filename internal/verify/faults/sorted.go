package faults

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/devcluster"
	"github.com/cascade-kv/cascade/internal/shard"
)

// With little memory a node flushes often, so a small import has as many flushes as a large one.
const (
	sortedRows   = 32 << 10
	sortedBytes  = 4 << 10
	sortedShards = 64
	sortedMemory = 32 << 20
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
	path := filepath.Join(dir, "sorted.jsonl")
	want, err := writeSorted(path)
	if err != nil {
		return err
	}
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
	if err := cascade(ctx, target, "import", path, addrFlag(target)); err != nil {
		return err
	}
	got, err := export(ctx, target, "export")
	if err != nil {
		return err
	}
	return errors.Join(got.equals(want), target.Crashes())
}

func writeSorted(path string) (dump, error) {
	keys := make([]string, sortedRows)
	for i := range keys {
		keys[i] = fmt.Sprintf("sorted-%06d", i)
	}
	shardOf := func(key string) shard.ID { return shard.Of([]byte(key), sortedShards) }
	slices.SortStableFunc(keys, func(a, b string) int { return cmp.Compare(shardOf(a), shardOf(b)) })
	var lines bytes.Buffer
	for _, key := range keys {
		if err := json.NewEncoder(&lines).Encode(dumpLine{Key: key, Value: strings.Repeat(key, sortedBytes/len(key))}); err != nil {
			return dump{}, err
		}
	}
	rows := newDump()
	return rows, errors.Join(rows.addLines(lines.Bytes()), os.WriteFile(path, lines.Bytes(), 0o600))
}
