package control

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/net/resolve"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// probesPerRegion is how many of a region's primaries are timed, of which the quickest counts.
const probesPerRegion = 2

var errTooFewReached = errors.New("too few members or primaries could be timed")

// roundTripper times the way to an address and back.
type roundTripper func(ctx context.Context, addr string) (time.Duration, error)

// connectTime is a roundTripper that needs only the far end's kernel, so that a busy process does not seem far.
func connectTime(ctx context.Context, addr string) (time.Duration, error) {
	began := time.Now()
	socket, err := resolve.System.Dial(ctx, &net.Dialer{KeepAlive: -1}, addr)
	if err != nil {
		return 0, err
	}
	taken := time.Since(began)
	return taken, socket.Close()
}

// steadied remembers the shortest trip to each address, since load only ever lengthens one.
func (trip roundTripper) steadied() roundTripper {
	var mu sync.Mutex
	shortest := map[string]time.Duration{}
	return func(ctx context.Context, addr string) (time.Duration, error) {
		taken, err := trip(ctx, addr)
		if err != nil {
			return 0, err
		}
		mu.Lock()
		defer mu.Unlock()
		if known, timed := shortest[addr]; timed {
			taken = min(taken, known+tripGrowth)
		}
		shortest[addr] = taken
		return taken, nil
	}
}

// each returns the round trips to those of the addresses that answer, shortest first.
func (trip roundTripper) each(ctx context.Context, addrs []string) (trips []time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var mu sync.Mutex
	var probes sync.WaitGroup
	for _, addr := range addrs {
		probes.Go(func() {
			if taken, err := trip(ctx, addr); err == nil {
				mu.Lock()
				defer mu.Unlock()
				trips = append(trips, taken)
			}
		})
	}
	probes.Wait()
	slices.Sort(trips)
	return trips
}

// failoverDelay estimates what the store would add to a shard's failover if this member led it, on average
// over the shards. A swap goes to the leader and on to a majority twice, for the roll call and for the commit.
// A leader in the primary's own region is lost with that region, which adds an election.
func (trip roundTripper) failoverDelay(ctx context.Context, layout *placement.Layout, otherVoters []string) (time.Duration, error) {
	needed, voters := (len(otherVoters)+1)/2, trip.each(ctx, otherVoters)
	if needed == 0 || len(voters) < needed {
		return 0, errTooFewReached
	}
	led, addrs := map[shard.Region]int{}, map[shard.Region]map[string]bool{}
	for _, home := range layout.Homes {
		primary, _ := layout.Node(home.Members[0])
		if led[primary.Region]++; addrs[primary.Region] == nil {
			addrs[primary.Region] = map[string]bool{}
		}
		addrs[primary.Region][primary.Addr] = true
	}
	var total time.Duration
	for region, shards := range led {
		sample := slices.Collect(maps.Keys(addrs[region]))
		rand.Shuffle(len(sample), func(i, j int) { sample[i], sample[j] = sample[j], sample[i] })
		trips := trip.each(ctx, sample[:min(len(sample), probesPerRegion)])
		if len(trips) == 0 {
			return 0, errTooFewReached
		}
		delay := 2 * (trips[0] + voters[needed-1])
		if trips[0] < sameRegionTrip {
			delay += electionMs * time.Millisecond
		}
		total += delay * time.Duration(shards)
	}
	return total / time.Duration(layout.Shards()), nil
}
