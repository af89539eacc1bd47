package link

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// pace calls send n times, on a fixed schedule.
func pace(n, perSecond int, send func()) {
	start := time.Now()
	for i := range n {
		time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / time.Duration(perSecond))))
		send()
	}
}

// BenchmarkLongLink reports each shape's delay beyond the one-way time, over an
// emulated link. One iteration is a second of traffic, so use -benchtime 60x.
func BenchmarkLongLink(b *testing.B) {
	for _, load := range []struct{ bytes, perSecond int }{{5000, 250}, {9000, 125}, {1500, 110}, {300, 500}, {300, 4000}} {
		for _, rtt := range []float64{62, 215} {
			for _, loss := range []float64{0, 0.1, 1} {
				for _, sh := range []shape{{1, 1, 1, 0}, {8, 1, 1, 0}, {4, 2, 2, 0}, {8, 2, 2, 0}, {4, 3, 3, 0}, {6, 3, 2, 0}} {
					name := fmt.Sprintf("%dB/%dHz/%vms/%vpct/%dx%d", load.bytes, load.perSecond, rtt, loss, sh.stripes, sh.copies)
					b.Run(name, func(b *testing.B) { measureLongLink(b, sh, rtt, loss, load.bytes, load.perSecond) })
				}
			}
		}
	}
}

func measureLongLink(b *testing.B, sh shape, rtt, loss float64, size, perSecond int) {
	n := newTestNet(b)
	n.wan, n.tuning.far[wire.Live] = twoRegions(rtt, loss), sh
	start, delays := time.Now(), make(chan time.Duration, b.N*perSecond)
	sender := n.start("a", "east")
	n.start("b", "west", func(o *Options) {
		o.Deliver = func(_ shard.NodeID, frames [][]byte) {
			for _, f := range frames {
				delays <- time.Since(start) - time.Duration(binary.BigEndian.Uint64(f))
			}
		}
	})
	frame := make([]byte, size)
	send := func() {
		binary.BigEndian.PutUint64(frame, uint64(time.Since(start)))
		sender.Send("b", wire.Live, frame)
	}
	send()
	next(b, delays) // The dial is not measured.
	pace(cap(delays), perSecond, send)
	excess := make([]float64, cap(delays))
	for i := range excess {
		excess[i] = next(b, delays).Seconds()*1000 - rtt/2
	}
	slices.Sort(excess)
	for name, q := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "p99.9-ms": 0.999} {
		b.ReportMetric(excess[int(q*float64(len(excess)))], name)
	}
	onTime, _ := slices.BinarySearch(excess, 10)
	b.ReportMetric(100-100*float64(onTime)/float64(len(excess)), "%over-10ms")
}

const receiverFor = "CASCADE_TEST_RECEIVER"

// BenchmarkFrameCost reports the CPU that a tree edge costs at each end, with
// the receiver in a process of its own. Use -benchtime 2000x.
func BenchmarkFrameCost(b *testing.B) {
	b.Run("plain", func(b *testing.B) { measureFrameCost(b, "") })
	b.Run("tls", func(b *testing.B) { measureFrameCost(b, authtest.Init(b).Server(auth.Node)) })
}

func measureFrameCost(b *testing.B, credentials string) {
	child := exec.Command(os.Args[0], "-test.run=^$")
	child.Env = append(os.Environ(), receiverFor+"="+credentials)
	stdin, err := child.StdinPipe()
	must(b, err)
	stdout, err := child.StdoutPipe()
	must(b, err)
	must(b, child.Start())
	var addr string
	_, err = fmt.Fscanln(stdout, &addr)
	must(b, err)
	sender := newTestNet(b).start("a", "", with(b, credentials), func(o *Options) {
		o.Resolve = func(shard.NodeID) (string, shard.Region, bool) { return addr, "", true }
	})
	frame, before := make([]byte, 5000), cpuTime()
	pace(b.N, 250, func() { sender.Send("b", wire.Live, frame) })
	sending := cpuTime() - before
	pace(b.N, 250, func() {})
	pacing := cpuTime() - before - sending
	stdin.Close()
	var receiving time.Duration
	_, err = fmt.Fscanln(stdout, &receiving)
	must(b, err)
	must(b, child.Wait())
	b.ReportMetric(float64((sending-pacing).Microseconds())/float64(b.N), "send-µs")
	b.ReportMetric(float64(receiving.Microseconds())/float64(b.N), "receive-µs")
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func TestMain(m *testing.M) {
	credentials, receiver := os.LookupEnv(receiverFor)
	if !receiver {
		os.Exit(m.Run())
	}
	b := new(testing.B)
	node := newTestNet(b).start("b", "", with(b, credentials), func(o *Options) { o.Deliver = func(shard.NodeID, [][]byte) {} })
	fmt.Println(node.addr)
	before := cpuTime()
	_, _ = io.Copy(io.Discard, os.Stdin)
	fmt.Println(int64(cpuTime() - before))
}
