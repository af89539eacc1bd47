package state

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/shard"
)

// BenchmarkShip compares a follower that compacts with one that takes its parent's
// compacted files over loopback. The second figure includes the parent's sending.
func BenchmarkShip(b *testing.B) {
	parent, child := loadedNode(b, plainKey), loadedNode(b, plainKey)
	rank, all := zipf(benchKeys, 0.99), pebble.KeyRange{Start: []byte{0}, End: []byte{0xff}}
	const writesPerCompaction = 6 * 45 * writesPerSecond
	var compacting, shipping time.Duration
	var shipped int64
	for range b.N {
		log := parent.draft(writesPerCompaction, func(int) []byte { return plainKey(rank()) })
		parent.disk.depth.Store(0)
		parent.apply(log)
		parent.settle()
		start := cpuTime(b)
		check(b, parent.disk.db.Compact(context.Background(), all.Start, all.End, false))
		compacting += cpuTime(b) - start

		levels, err := parent.disk.db.SSTables()
		check(b, err)
		start = cpuTime(b)
		var staged []string
		for _, table := range levels[len(levels)-1] {
			name := table.BackingSSTNum.String() + sortedSuffix
			staged = append(staged, filepath.Join(child.opts.Dir, stagingPrefix+name))
			shipped += ship(b, filepath.Join(parent.opts.Dir, name), staged[len(staged)-1])
		}
		_, err = child.disk.db.IngestAndExcise(context.Background(), staged, nil, nil, all)
		check(b, err)
		shipping += cpuTime(b) - start
	}
	for _, n := range []*benchNode{parent, child} {
		it, err := n.disk.iterate(nil, nil, nil)
		check(b, err)
		got, err := it.progress(shard.ID(0))
		if check(b, it.finish(err)); got.point != parent.points[0] {
			b.Fatalf("the files are at %v, want %v", got.point, parent.points[0])
		}
	}
	b.ReportMetric(compacting.Seconds()/float64(b.N), "compact-cpu-s")
	b.ReportMetric(shipping.Seconds()/float64(b.N), "ship-cpu-s")
	b.ReportMetric(float64(shipped)/1e6/float64(b.N), "shipped-MB")
}

func ship(b *testing.B, from, to string) int64 {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(b, err)
	defer listener.Close()
	var sending errgroup.Group
	sending.Go(func() error {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		defer conn.Close()
		file, err := os.Open(from)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = io.Copy(conn, file)
		return err
	})
	conn, err := net.Dial("tcp", listener.Addr().String())
	check(b, err)
	defer conn.Close()
	file, err := os.Create(to)
	check(b, err)
	defer file.Close()
	size, err := io.Copy(file, conn)
	check(b, err)
	check(b, file.Sync())
	check(b, sending.Wait())
	return size
}
