//go:build faults

package strain

import (
	"bufio"
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/fair"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
	"github.com/cascade-kv/cascade/internal/wire"
)

var (
	floodFor   = flag.Duration("flood-for", 3*time.Second, "how long each overload lasts")
	floodOrder = flag.String("flood-order", "", "flood RESP only after this CS.ORDER (default: both)")
)

const (
	floodMemory = 256 << 20
	busyFor     = 40 * time.Second
)

var gaveUp = regexp.MustCompile(`time=(\S+) .* reason="it has been busy for ` + busyFor.String())

// wantOnlyShedding fails the test if a request failed for any reason but overload. A stall of the machine excuses only what time can cause.
func wantOnlyShedding(t *testing.T, f bench.Figures) {
	t.Helper()
	timed := f.Failures[wire.Overloaded.String()]
	for _, code := range []wire.Code{wire.Unknown, wire.Unavailable, wire.Stale, wire.Behind} {
		timed += f.Failures[code.String()]
	}
	switch failed := f.Reads.Failed + f.Writes.Failed; {
	case timed != failed:
		t.Errorf("requests failed with %v", f.Failures)
	case f.Failures[wire.Overloaded.String()] != failed:
		fair.Timed(t).Errorf("requests failed with %v", f.Failures)
	}
}

func (r *rig) burst(o bench.Options) *bench.BurstReport {
	o.Burst.For = max(o.Burst.For, *floodFor)
	report, err := bench.Run(r.t.Context(), r.Addr(), o)
	r.must(err)
	b := report.Burst
	r.t.Logf("answered %.0f writes/s and %.0f reads/s; %v; lag %v; at most %d MB; normal after %v",
		b.Writes.PerSecond, b.Reads.PerSecond, b.Failures, b.Lag.Excess, b.PeakMemory/megabyte, b.Recovery)
	if !report.Passed || b.Writes.Answered == 0 || b.Failures[wire.Overloaded.String()] == 0 {
		r.t.Errorf("want shedding and progress, and got the problems %v", report.Problems)
	}
	if b.PeakMemory > floodMemory*5/4 {
		r.t.Error("memory is not bounded")
	}
	wantOnlyShedding(r.t, b.Figures)
	r.awaitFresh(r.Nodes...)
	r.wantNoFailover()
	return b
}

// heatShard slows the followers' disks, and returns a load with one hot shard.
func (r *rig) heatShard() bench.Options {
	o := steady
	o.ValueBytes, o.WriteRate, o.Burst = 4000, 50, bench.Burst{WriteRate: 20_000, HotShard: true, For: 8 * time.Second}
	for _, n := range r.Nodes[3:] {
		r.inject(n, fault.Rules{DiskDelay: 300 * time.Millisecond})
	}
	return o
}

// The followers' disks are far too slow for the hot shard. The primary must slow
// that shard, and its neighbours must stay readable on the followers.
func TestHotShardWithSlowFollowers(t *testing.T) {
	fair.Run(t, func(t *testing.T) {
		// Nobody could fall off a log that is kept for longer than the test runs.
		r := start(t, devcluster.Options{Nodes: 5, Memory: floodMemory, KeepLog: time.Second})
		b := r.burst(r.heatShard())
		if installed := b.Servers.Counts.Snapshots; installed > 0 {
			t.Errorf("the followers fell off the log, and installed %d snapshots", installed)
		}
		if b.Lag.Refused > 0 {
			fair.Timed(t).Errorf("%d reads of the neighbours were refused", b.Lag.Refused)
		}
	})
}

func TestFloodThroughRESP(t *testing.T) {
	left := []mix{{1, "ALL"}, {0, "ALL"}, {0.1, "ALL"}, {1, "SHARD"}, {0.1, "SHARD"}}
	for len(left) > 0 {
		mixes := left
		left = nil
		t.Run("cluster", func(t *testing.T) {
			fair.Run(t, func(t *testing.T) {
				left = floodPrimary(t, mixes)
			})
		})
	}
}

// floodPrimary floods a new cluster with each mix, which must move no shard. But the mixes outlast busyFor, after which
// a primary that has been busy throughout must hand over. It then returns the mixes that it has not finished.
func floodPrimary(t *testing.T, mixes []mix) (left []mix) {
	r := start(t, devcluster.Options{Nodes: 5, Memory: floodMemory})
	load, primary, began := r.startLoad(), r.Nodes[0], time.Now()
	// The log is read last, and a moment later, so that it has any handover that the counts show.
	handedOver := func() bool {
		changes := r.failovers()
		if len(changes) == 0 {
			return false
		}
		if time.Sleep(time.Second); !r.gaveUpAfter(primary, began.Add(busyFor)) {
			load.finish()
			fair.Timed(t).Fatal(changes)
		}
		return true
	}
	for i, m := range mixes {
		if *floodOrder != "" && m.order != *floodOrder {
			continue
		}
		peak, text := r.watchMemory(r.Nodes...), m.commands()
		// The peak is the best of these. An ordered pipeline gains from connections, and not from depth.
		// Each lasts as long as the flood, or it could end before it has paid for its compactions.
		for _, size := range [][2]int{{32, 256}, {256, 32}} {
			t.Logf("%+v: %d connections %v", m, size[0], r.pipeline(primary, size[0], size[1], m.order, text, *floodFor))
		}
		flood := r.pipeline(primary, 1000, 256, m.order, text, *floodFor)
		most, f := peak(), load.lap()
		t.Logf("%+v: 1000 connections %v; at most %d MB; others' writes %v, lag %v", m, flood, most/megabyte, f.Writes.Latency, f.Lag.Excess)
		if wantOnlyShedding(t, f); flood.answered.Load() == 0 || most > floodMemory*5/4 {
			t.Error("want progress, in bounded memory")
		}
		if handedOver() {
			left = mixes[max(i, 1):] // The first has had all of busyFor.
			break
		}
	}
	r.awaitFresh(r.Nodes...)
	if handedOver() {
		r.wantOneHandover()
	}
	load.finish()
	return left
}

// wantOneHandover allows one takeover of each shard. The first primary still has the flood's connections,
// so it alone may then be replaced, as any saturated secondary is.
func (r *rig) wantOneHandover() {
	r.t.Helper()
	var takeovers, evictions int
	for i, n := range r.Nodes {
		c := r.status(n).Counts
		takeovers, evictions = takeovers+int(c.Takeovers), evictions+int(c.Evictions)
		seats := r.copies(n, func(c wire.CopyStatus) bool { _, listed := c.Config.Listed(n.ID); return listed })
		if c.Alarms > 0 || i == 0 && c.Evictions > 0 || i > 0 && i < shard.FullSet && seats < r.Spec.Shards {
			r.t.Errorf("%s has %d seats, and counts %d evictions and %d alarms", n.Name, seats, c.Evictions, c.Alarms)
		}
	}
	if takeovers > r.Spec.Shards || evictions > r.Spec.Shards {
		r.t.Errorf("%d shards had %d takeovers and %d evictions", r.Spec.Shards, takeovers, evictions)
	}
}

// gaveUpAfter reports that a node has logged, after a time, that it hands over for having been busy for busyFor.
func (r *rig) gaveUpAfter(n *devcluster.Node, earliest time.Time) bool {
	log, err := os.ReadFile(n.Log)
	r.must(err)
	found := gaveUp.FindSubmatch(log)
	if found == nil {
		return false
	}
	at, err := time.Parse(time.RFC3339, string(found[1]))
	r.must(err)
	return at.After(earliest)
}

// replies counts what RESP connections got.
type replies struct {
	answered, shed atomic.Uint64
	taken, cpu     time.Duration // The CPU is that of all nodes, or zero if it was not measured.
}

func (c *replies) String() string {
	text := fmt.Sprintf("%.0f/s answered and %.0f/s shed", c.perSecond(&c.answered), c.perSecond(&c.shed))
	if c.cpu > 0 {
		text += fmt.Sprintf(", %v of CPU an answer", c.cpu/time.Duration(max(1, c.answered.Load())))
	}
	return text
}

func (c *replies) perSecond(count *atomic.Uint64) float64 {
	return float64(count.Load()) / c.taken.Seconds()
}

// pipeline keeps depth commands in flight on each connection. Every command must
// get a reply, and no error but OVERLOADED.
func (r *rig) pipeline(n *devcluster.Node, connections, depth int, order string, text script, d time.Duration) *replies {
	counts, spent, began := new(replies), r.cpu(), time.Now()
	ctx, cancel := context.WithTimeout(r.t.Context(), d)
	defer cancel()
	var all errgroup.Group
	for range connections {
		all.Go(func() error {
			conn, err := net.Dial("tcp", n.RESP)
			if err != nil {
				return err
			}
			defer conn.Close()
			_ = conn.SetDeadline(time.Now().Add(d + patience))
			in := bufio.NewReader(conn)
			if _, err = fmt.Fprintf(conn, "CS.ORDER %s\r\n", order); err == nil {
				err = new(replies).read(in, 1)
			}
			for ctx.Err() == nil && err == nil {
				if _, err = conn.Write(text.draw(depth)); err == nil {
					err = counts.read(in, depth)
				}
			}
			return err
		})
	}
	r.must(all.Wait())
	counts.taken, counts.cpu = time.Since(began), r.cpu()-spent
	return counts
}

func (r *rig) cpu() (total time.Duration) {
	for _, n := range r.Nodes {
		total += r.status(n).CPU
	}
	return total
}

// mix is what RESP connections send.
type mix struct {
	setShare float64
	order    string // For CS.ORDER.
}

// script is many commands. Every pipeline is a new stretch of it, so that few
// connections touch as many keys as a crowd does.
type script struct {
	text   []byte
	starts []int
}

func (m mix) commands() (s script) {
	const keys = 100_000
	for range 3 * keys {
		s.starts = append(s.starts, len(s.text))
		if key := rand.N(keys); rand.Float64() < m.setShare {
			s.text = fmt.Appendf(s.text, "*3\r\n$3\r\nSET\r\n$6\r\n%06d\r\n$200\r\n%0200d\r\n", key, key)
		} else {
			s.text = fmt.Appendf(s.text, "*2\r\n$3\r\nGET\r\n$6\r\n%06d\r\n", key)
		}
	}
	return s
}

func (s script) draw(count int) []byte {
	first := rand.N(len(s.starts) - count)
	return s.text[s.starts[first]:s.starts[first+count]]
}

func (c *replies) read(in *bufio.Reader, count int) error {
	shed := 0
	for range count {
		line, err := in.ReadSlice('\n')
		switch {
		case err != nil:
			return err
		case bytes.HasPrefix(line, []byte("-OVERLOADED ")):
			shed++
		case line[0] == '-':
			return fmt.Errorf("a command got %s", line)
		case line[0] == '$' && line[1] != '-':
			length, _ := strconv.Atoi(string(bytes.TrimSpace(line[1:])))
			if _, err := in.Discard(length + len("\r\n")); err != nil {
				return io.ErrUnexpectedEOF
			}
		}
	}
	c.answered.Add(uint64(count - shed))
	c.shed.Add(uint64(shed))
	return nil
}
