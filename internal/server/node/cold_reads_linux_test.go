package node_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// BenchmarkColdReadsUnderHarm checks every answer of nodes that read from the real device, while they compact and are
// signalled, paused, stopped, killed and wiped. Each iteration is one such harm. Give it -benchtime 100x.
func BenchmarkColdReadsUnderHarm(b *testing.B) {
	const owners = 32
	c := startLarge(b, largeShards, 128<<20)
	ctx, stop := context.WithCancel(b.Context())
	var loading, running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var rows, refusals atomic.Int64
	for tag := range owners {
		o := &tagOwner{largeCluster: c, tag: tag}
		loading.Add(1)
		running.Go(func() {
			for first := 0; first < ownedRows; first += ownedRun {
				o.write(ctx, first, false)
			}
			for loading.Done(); ctx.Err() == nil && !b.Failed(); {
				if rand.N(20) == 0 {
					o.write(ctx, rand.N(ownedRows-ownedRun), rand.N(4) == 0)
				} else if checked, err := o.read(ctx); err == nil {
					rows.Add(int64(checked))
				} else {
					refusals.Add(1)
				}
			}
		})
	}
	loading.Wait()
	for _, n := range c.Cluster.Nodes {
		running.Go(func() {
			for clock.Sleep(ctx, 100*time.Millisecond) == nil {
				evictFiles(n)
			}
		})
	}
	ringReads := 0
	for i := 0; b.Loop() && !b.Failed(); i++ {
		ringReads += c.harm(c.Cluster.Nodes[i%len(c.Cluster.Nodes)], i)
		devclustertest.WaitReady(b, c.Cluster)
		time.Sleep(time.Second)
	}
	b.ReportMetric(float64(rows.Load()), "rows-checked")
	b.ReportMetric(float64(refusals.Load()), "refusals")
	b.ReportMetric(float64(ringReads), "ring-reads")
}

// harm does one kind in turn. If that ends the process, it returns how many reads went through its io_uring.
func (c *largeCluster) harm(n *devcluster.Node, turn int) (ringReads int) {
	infos, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fdinfo/*", n.PID()))
	for _, name := range infos {
		info, _ := os.ReadFile(name)
		if tail := ringTail.FindSubmatch(info); tail != nil {
			ringReads, _ = strconv.Atoi(string(tail[1]))
		}
	}
	switch turn % 5 {
	case 0:
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", n.PID()))
		for began := time.Now(); time.Since(began) < time.Second; time.Sleep(time.Millisecond) {
			for _, thread := range threads {
				id, _ := strconv.Atoi(thread.Name())
				_ = unix.Tgkill(n.PID(), id, unix.SIGWINCH)
			}
		}
		return 0
	case 1:
		for _, most := range []time.Duration{5, 5, 20, 20, 100, 3000} {
			n.Pause()
			time.Sleep(rand.N(most * time.Millisecond))
			n.Resume()
			time.Sleep(10 * time.Millisecond)
		}
		return 0
	case 2:
		if n.Terminate(); n.Outcome() != "exit status 0" {
			c.t.Errorf("%s ended with %s", n.Name, n.Outcome())
		}
	case 3:
		n.Kill()
	default:
		n.Kill()
		c.check(os.RemoveAll(n.Dir))
	}
	c.check(n.Restart())
	return ringReads
}

var ringTail = regexp.MustCompile(`\nCqTail:\s*(\d+)`)

func evictFiles(n *devcluster.Node) {
	names, _ := filepath.Glob(filepath.Join(n.Dir, "state", "*.sst"))
	for _, name := range names {
		if f, err := os.Open(name); err == nil {
			_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
			f.Close()
		}
	}
}

const (
	ownedRows = 20_000
	ownedRun  = 200 // Enough deletes to become a range.
)

// tagOwner is the only writer and reader of a tag, so it knows each answer exactly.
type tagOwner struct {
	*largeCluster
	tag   int
	seeds [ownedRows]uint64 // Of each row's value, or zero if it is deleted.
}

func (o *tagOwner) key(row int) string { return fmt.Sprintf("{%d}%06d", o.tag, row) }

func (o *tagOwner) value(row int) (value []byte) {
	for random := rand.NewPCG(o.seeds[row], 0); o.seeds[row] != 0 && len(value) < 300; {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	return value
}

func (o *tagOwner) write(ctx context.Context, first int, deletes bool) {
	var ops []cascade.Op
	for row := first; row < first+ownedRun; row++ {
		if o.seeds[row] = 0; deletes {
			ops = append(ops, cascade.DeleteOp(o.key(row)))
		} else {
			o.seeds[row] = rand.Uint64() | 1
			ops = append(ops, cascade.PutOp(o.key(row), o.value(row)))
		}
	}
	for ctx.Err() == nil {
		if _, err := o.Batch(ctx, ops...); err == nil {
			return
		}
	}
}

func (o *tagOwner) read(ctx context.Context) (checked int, _ error) {
	const most = 20
	node := o.Cluster.Nodes[rand.N(len(o.Cluster.Nodes))].ID
	var wanted []int
	var got []cascade.Row
	if rand.N(2) == 0 {
		var keys []string
		for range 1 + rand.N(most) {
			row := rand.N(ownedRows)
			wanted, keys = append(wanted, row), append(keys, o.key(row))
		}
		items, err := o.MultiGet(ctx, keys, cascade.Local(node))
		if err != nil {
			return 0, err
		}
		for _, item := range items {
			got = append(got, item.Row)
		}
	} else {
		from, step := rand.N(ownedRows), 1-2*rand.N(2)
		for row := from + step; row >= 0 && row < ownedRows && len(wanted) < most; row += step {
			if o.seeds[row] != 0 {
				wanted = append(wanted, row)
			}
		}
		page, err := o.Scan(ctx, cascade.Range{Prefix: fmt.Sprintf("{%d}", o.tag), From: o.key(from), Limit: most, Reverse: step < 0}, cascade.Local(node))
		if got = page.Rows; err != nil {
			return 0, err
		}
	}
	if len(got) != len(wanted) {
		o.t.Errorf("%s gave %d rows of tag %d, want %v", node, len(got), o.tag, wanted)
		return 0, nil
	}
	for i, row := range wanted {
		if got[i].Key != o.key(row) || !bytes.Equal(got[i].Value, o.value(row)) {
			o.t.Errorf("%s gave %+v for %s", node, got[i], o.key(row))
		}
	}
	return len(got), nil
}
