package bench

import (
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Workload names a mix of requests.
type Workload string

// The workloads.
const (
	Plain  Workload = "plain"  // Gets and puts of values of one size.
	Murmur Workload = "murmur" // Profiles, settings, counters and inboxes.
)

// The slice is one group of nodes at a large site's peak load.
const (
	SliceNodes  = 63
	SliceShards = 86
	SliceWrites = 4200
	SliceReads  = 315_000
	SliceKeys   = 1_000_000
	SliceUsers  = 100_000
)

const (
	maxKeys  = 100_000_000
	maxRate  = 100_000_000
	maxLoops = 100_000
)

// Options describe a load.
type Options struct {
	Workload   Workload      `json:"workload"`
	Seed       uint64        `json:"seed"`
	Duration   time.Duration `json:"duration_ns"`
	Warmup     time.Duration `json:"warmup_ns"`
	Keys       int           `json:"keys"`        // Users, in the Murmur mix.
	ValueBytes int           `json:"value_bytes"` // Plain only.
	WriteRate  float64       `json:"write_rate"`  // A second, open-loop.
	ReadRate   float64       `json:"read_rate"`
	Writers    int           `json:"writers"` // Closed loops, each with one request in flight.
	Readers    int           `json:"readers"`
	Burst      Burst         `json:"burst,omitzero"`

	// FromHome gives each user a tag of some region's home, and has her writes start in that region.
	// AwayShare of all writes go to the users of other regions instead.
	FromHome  bool    `json:"from_home,omitempty"`
	AwayShare float64 `json:"away_share,omitempty"`

	// Clients is the size of the crowd, which makes all writes and a fifth of the reads.
	Clients     int           `json:"clients,omitempty"`
	CrowdOnly   bool          `json:"crowd_only,omitempty"`      // It makes the other reads too.
	Gateways    []string      `json:"gateways,omitempty"`        // Each of its clients goes through those of its region.
	ReconnectAt time.Duration `json:"reconnect_at_ns,omitempty"` // When all of the crowd dials again. Zero means never.
	Ping        []string      `json:"-"`                         // Addresses at which Echo runs.
	// Pooled is the share of the crowd's requests that skip the hop to a gateway, as pool.go says. Such a crowd makes all the reads.
	// At 0.99 a read costs the generator under a third. It is off because those requests test no gateway, and wait for
	// a beat. Turn it on where the generators limit a run of many groups. See journal/pooled-crowd.md.
	Pooled float64 `json:"pooled,omitempty"`

	Progress    io.Writer         `json:"-"` // May be nil.
	Credentials *auth.Credentials `json:"-"` // Nil for an open cluster.
	Scratch     bool              `json:"-"` // The cluster was made for this load, so it holds nobody's data.

	prefix string // Of every key. The default is "bench".
}

// Check returns the reason that the options make no sense, or nil.
func (o Options) Check() error {
	badRate := func(r float64) bool { return math.IsNaN(r) || r < 0 || r > maxRate }
	switch {
	case o.Workload != Plain && o.Workload != Murmur:
		return fmt.Errorf("the workload must be %s or %s, not %q", Plain, Murmur, o.Workload)
	case o.Duration <= 0 || o.Warmup < 0:
		return errors.New("the duration must be above zero, and the warm-up not below it")
	case o.Keys < 1 || o.Keys > maxKeys:
		return fmt.Errorf("the number of keys must be from 1 to %d, not %d", maxKeys, o.Keys)
	case o.ValueBytes < minValueBytes || o.ValueBytes > shard.MaxValueBytes:
		return fmt.Errorf("a checked value has %d to %d bytes, not %d", minValueBytes, shard.MaxValueBytes, o.ValueBytes)
	case badRate(o.WriteRate) || badRate(o.ReadRate) || badRate(o.Burst.WriteRate) || badRate(o.Burst.ReadRate):
		return fmt.Errorf("a rate must be from 0 to %d a second", maxRate)
	case min(o.Writers, o.Readers) < 0 || max(o.Writers, o.Readers) > maxLoops:
		return fmt.Errorf("the numbers of writers and readers must be from 0 to %d", maxLoops)
	case o.Clients < 0 || o.Clients > maxLoops:
		return fmt.Errorf("the number of clients must be from 0 to %d, not %d", maxLoops, o.Clients)
	case !(o.AwayShare >= 0 && o.AwayShare <= 1):
		return fmt.Errorf("the share of writes to other regions' users must be from 0 to 1, not %v", o.AwayShare)
	case o.ReconnectAt < 0 || o.Burst.At < 0:
		return errors.New("a reconnection or a burst cannot come before the start")
	case len(o.Gateways) > 0 && o.Clients == 0:
		return errors.New("only a crowd of clients goes through gateways")
	case !(o.Pooled >= 0 && o.Pooled < 1):
		return fmt.Errorf("the pooled share of the crowd's requests must be from 0 to below 1, not %v", o.Pooled)
	case (o.Pooled > 0 || o.CrowdOnly) && o.Clients == 0:
		return errors.New("only a crowd of clients can be pooled, or make all the reads")
	case o.ReconnectAt > 0 && o.Clients == 0:
		return errors.New("only a crowd of clients can reconnect")
	}
	return o.Burst.check(o.Workload)
}

// crowdReads returns the share of the reads that the crowd makes.
func (o *Options) crowdReads() float64 {
	if o.CrowdOnly || o.Pooled > 0 {
		return 1
	}
	return CrowdReadShare
}

// Say prints a line of progress.
func (o Options) Say(format string, args ...any) {
	if o.Progress != nil {
		fmt.Fprintf(o.Progress, format+"\n", args...)
	}
}
