//go:build faults

package strain

import (
	"cmp"
	"flag"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/fair"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

var (
	crowdSize   = flag.Int("clients", 300, "size of the crowd")
	crowdWarmup = flag.Duration("warmup", 8*time.Second, "the crowd starts during the first half of this time")
)

const (
	crowdRate = 2000 // Puts a second, and as many gets.
	// The load must be served again this soon after a stop has ended, and then for servedFor.
	backWithin = 5 * time.Second
	servedFor  = 3 * time.Second
	// leastServed of the reads, and of the writes, must be answered within a second.
	leastServed = 0.99
)

// answeredLate is how wantShare fails.
const answeredLate knownbug.Symptom = "were answered within a second"

// How many processors the servers get. The crowd nearly fills scant, and on a slow machine overfills them.
const scant, ample processors = 2, 4

type processors int

func TestCrowdIsServedAfterThePrimaryStops(t *testing.T) {
	fair.Run(t, func(t *testing.T) {
		stopUnderACrowd(t, fair.Timed(t), ample, 1, 2*time.Second)
	})
}

func TestCrowdIsServedOnScantProcessorsAfterThePrimaryStops(t *testing.T) {
	stopUnderACrowd(t, knownbug.Sometimes(t, "crowd-on-scant-processors", answeredLate), scant, 1, 2*time.Second)
}

// The stop outlasts every follower's proof, so reads are refused too.
func TestCrowdIsServedAfterAllMembersStop(t *testing.T) {
	stopUnderACrowd(t, knownbug.Sometimes(t, "k34-crowd-after-members-stop", answeredLate), scant, shard.FullSet, 7*time.Second)
}

// stopUnderACrowd stops some members, the primary first, of a cluster on few
// processors. What the clients do meanwhile must not keep it down, which is reported on verdict.
func stopUnderACrowd(t *testing.T, verdict testing.TB, room processors, members int, stop time.Duration) {
	calm := fair.Timed(t)
	if room == scant {
		calm = knownbug.Sometimes(t, "crowd-on-scant-processors", answeredLate)
	}
	r, load, victims := startCrowd(t, room, members)
	before := load.measure(servedFor)
	margin := load.measure(time.Second) // So that no request of the calm time meets the stop.
	for _, id := range victims {
		r.Node(id).Pause()
	}
	during := load.measure(stop)
	for _, id := range victims {
		r.Node(id).Resume()
	}
	recovering, after := load.measure(backWithin), load.measure(servedFor)
	load.Open(load.focus)

	r.wantShare(calm, "before the stop", before, leastServed)
	r.wantShare(t, "just before the stop", margin, 0)
	r.wantShare(t, "during the stop", during, 0)
	r.wantShare(t, "just after it", recovering, 0)
	r.wantShare(verdict, fmt.Sprint(backWithin, " after it"), after, leastServed)
	load.wantSomeService(after)
	load.finish()
}

// startCrowd also returns the first members of the sync set, whose own lag is not judged.
func startCrowd(t *testing.T, room processors, members int) (*rig, *background, []shard.NodeID) {
	r := startOn(t, cmp.Or(*cpus, room.last(t)), devcluster.Options{Nodes: 24, Shards: 86, Secure: true, WAN: "../../../deploy/regions.json"})
	opts := steady
	opts.Clients, opts.CrowdOnly, opts.WriteRate, opts.ReadRate, opts.Warmup = *crowdSize, true, crowdRate, crowdRate, *crowdWarmup
	at, err := r.client.Locate(t.Context(), 0)
	r.must(err)
	victims := append([]shard.NodeID{at.Primary}, at.Secondaries...)[:members]
	load := r.offer(opts, victims...)
	r.must(load.WarmUp(t.Context()))
	return r, load, victims
}

func (b *background) measure(d time.Duration) *bench.Period {
	w := b.Open(b.focus)
	time.Sleep(d)
	return w
}

// wantSomeService is the outer limit of these bugs. With the load still on, a tenth of its writes and of its reads
// must be answered again within two minutes, however late.
func (b *background) wantSomeService(latest *bench.Period) {
	b.rig.t.Helper()
	for limit := time.Now().Add(2 * time.Minute); ; {
		f, err := latest.Figures(b.rig.t.Context())
		if b.rig.must(err); min(f.Writes.PerSecond, f.Reads.PerSecond) >= crowdRate/10 {
			return
		}
		if time.Now().After(limit) {
			b.rig.t.Errorf("the crowd keeps the cluster down: %.0f writes and %.0f reads a second: %v", f.Writes.PerSecond, f.Reads.PerSecond, f.Failures)
			return
		}
		latest = b.measure(servedFor)
		b.Open(b.focus)
	}
}

func (r *rig) wantShare(t testing.TB, when string, w *bench.Period, least float64) {
	t.Helper()
	f, err := w.Figures(r.t.Context())
	r.must(err)
	report := t.Logf
	// A crowd that is too busy retrying to send has no failures to show.
	starved := least > 0 && min(f.Writes.PerSecond, f.Reads.PerSecond) < 0.9*crowdRate
	if starved || min(f.Writes.Served, f.Reads.Served) < least {
		report = t.Errorf
	}
	report("%s, %.1f%% of %d writes and %.1f%% of %d reads were answered within a second; %d writes and %d reads failed: %v",
		when, 100*f.Writes.Served, f.Writes.Latency.Count, 100*f.Reads.Served, f.Reads.Latency.Count, f.Writes.Failed, f.Reads.Failed, f.Failures)
}

// last returns the last p processors that this process may use.
func (p processors) last(t *testing.T) string {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		t.Fatal(err)
	}
	if set.Count() < int(p+scant) {
		t.Skipf("the servers need %d processors, and the crowd %d others", p, scant)
	}
	var allowed []string
	for cpu := 0; len(allowed) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			allowed = append(allowed, strconv.Itoa(cpu))
		}
	}
	return strings.Join(allowed[len(allowed)-int(p):], ",")
}
