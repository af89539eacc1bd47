package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/fault"
	"github.com/cascade-kv/cascade/internal/wire"
)

var (
	benchMegabytes = flag.Int("bench.mb", 150, "megabytes of keys and values for BenchmarkGroup")
	benchShards    = flag.Int("bench.shards", 86, "its shards")
	benchNodes     = flag.Int("bench.nodes", 3, "its copies")
	benchTrip      = flag.Duration("bench.trip", 0, "the round trip between them")
)

// writeUsers makes a backup of users with 24 rows each, of about 150 bytes that compress to a half. It returns their size.
func writeUsers(b testing.TB, dir string, megabytes, shards int) (size int64) {
	const userRows, userBytes = 24, 3600
	tags := make([][]string, shards)
	for user := range megabytes * 1e6 / userBytes {
		tag := fmt.Sprintf("u%09d", user)
		id := shard.OfTag([]byte(tag), shards)
		tags[id] = append(tags[id], tag)
	}
	m, random, noise := &Manifest{Format: Format, Finished: now()}, rand.NewChaCha8([32]byte{}), make([]byte, 60)
	for id := range shard.ID(shards) {
		var lines []byte
		for _, tag := range tags[id] {
			for n := range userRows {
				_, _ = random.Read(noise)
				row := shard.Row{Key: fmt.Appendf(nil, "{%s}:inbox:%08d", tag, n), Value: base64.StdEncoding.AppendEncode([]byte(`{"kind":"message","unread":true,"preview":`), noise)}
				lines, size = appendLine(lines, item{Row: row}), size+int64(len(row.Key)+len(row.Value))
			}
		}
		packed := packer().EncodeAll(lines, nil)
		must(b, os.WriteFile(partPath(dir, id), packed, 0o600))
		m.Shards = append(m.Shards, &Part{Shard: id, Rows: int64(userRows * len(tags[id])), Bytes: int64(len(packed)), SHA256: fmt.Sprintf("%x", sha256.Sum256(packed))})
	}
	must(b, manifestIn(dir).write(b.Context(), m))
	return size
}

// sumAndRemove returns the checksum of a backup's lines.
func sumAndRemove(b *testing.B, dir string) string {
	d := newDigest()
	for id := range shard.ID(*benchShards) {
		packed, err := os.ReadFile(partPath(dir, id))
		must(b, err)
		lines, err := unpacker().DecodeAll(packed, nil)
		must(b, err)
		_, _ = d.Write(lines)
	}
	must(b, os.RemoveAll(dir))
	return d.sum()
}

// processorTimes has each node's, and this process's under "".
func processorTimes(b *testing.B, cluster *devcluster.Cluster) map[shard.NodeID]float64 {
	seconds := func(pid int) float64 {
		process, _ := procfs.NewProc(pid)
		stat, _ := process.Stat()
		return stat.CPUTime()
	}
	if _, err := procfs.Self(); err != nil {
		b.Skip(err)
	}
	times := map[shard.NodeID]float64{"": seconds(os.Getpid())}
	for _, node := range cluster.Nodes {
		if node.Alive() {
			times[node.ID] = seconds(node.PID())
		}
	}
	return times
}

// awaitCopies returns once every copy has all that is committed.
func awaitCopies(b testing.TB, c *Cluster) {
	must(b, eachShardBy(b.Context(), c.shards, c.shards, func(ctx context.Context, id shard.ID) error {
		head, err := c.committed(ctx, id)
		read := wire.Request{Verb: wire.Get, Shard: id, Keys: [][]byte{shard.RestoreLock(id, c.shards)}, After: head, MaxAge: shard.MaxAge}
		for _, node := range c.router.Layout().Holders(id) {
			for err == nil && c.router.Do(ctx, &read, route.Plan{Node: node}).Err != nil {
				err = clock.Sleep(ctx, retryPause)
			}
		}
		return err
	}))
}

// BenchmarkGroup restores one group and backs it up. For comparison, a wiped node then takes the same data as whole files.
func BenchmarkGroup(b *testing.B) {
	dir := b.TempDir()
	megabytes := float64(writeUsers(b, dir, *benchMegabytes, *benchShards)) / 1e6
	cluster := devclustertest.Start(b, devcluster.Options{Nodes: *benchNodes, Followers: cmp.Or(*benchNodes-3, devcluster.NoFollowers), Shards: *benchShards, Faults: true})
	c := New(connect(b, cluster, "").router, io.Discard)
	for _, node := range cluster.Nodes {
		must(b, node.SetFaults(fault.Rules{SendDelay: *benchTrip / 2}))
	}
	measure := func(name string, job func() error) {
		before, began := processorTimes(b, cluster), time.Now()
		must(b, job())
		awaitCopies(b, c)
		took, after, busiest := time.Since(began).Seconds(), processorTimes(b, cluster), 0.0
		for _, node := range cluster.Nodes {
			busiest = max(busiest, after[node.ID]-before[node.ID])
		}
		b.Logf("%-8s %5.1f s, %6.1f MB/s; CPU-seconds a GB: %4.1f in the command, %4.1f on the busiest node",
			name, took, megabytes/took, (after[""]-before[""])/megabytes*1000, busiest/megabytes*1000)
	}
	measure("begin", func() error { return c.BeginRestore(b.Context(), folder(dir), false) })
	measure("restore", func() error { _, err := c.Restore(b.Context(), folder(dir), true); return err })
	want := sumAndRemove(b, dir)
	measure("backup", func() error { _, err := c.Backup(b.Context(), depot.Folder(dir), false); return err })
	if sumAndRemove(b, dir) != want {
		b.Fatal("the backup differs from the one that was restored")
	}
	wiped := cluster.Nodes[0]
	wiped.Kill()
	must(b, os.RemoveAll(wiped.Dir))
	measure("rebuild", wiped.Restart)
}
