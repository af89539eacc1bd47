package bench

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
)

const (
	spareThreads   = 3
	readsPerThread = 125_000
	readsPerWrite  = 5    // What a write costs the generator, with its share of lag samples.
	murmurWeight   = 2    // Pages cost more to check than values.
	crowdWeight    = 4    // A crowd's request often wakes its connection's writer.
	thinPerThread  = 3000 // A thin client's request has its own packets and wake-ups.
	gcPercent      = 400
	// A pooled load keeps a thread about half busy with pooledPerThread reads. A request that travels alone costs as much as readsPerLone.
	pooledPerThread = 80_000
	readsPerLone    = 10
)

// TuneProcess fits the Go runtime to a load, unless GOMAXPROCS or GOGC says
// otherwise. Idle threads spin and steal at every wake-up, which on a large
// machine nearly doubles the generator's CPU and delays its requests.
func TuneProcess(o Options) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMAXPROCS") != "" || o.Writers > 0 || o.Readers > 0 {
		return
	}
	writes, reads := o.WriteRate+o.Burst.WriteRate, o.ReadRate+o.Burst.ReadRate
	threads := spareThreads + o.busyThreads(writes, reads)
	if o.Pooled > 0 && !o.Burst.RESP {
		threads = 1 + (reads+readsPerLone*(writes+(1-o.Pooled)*reads))/pooledPerThread // The first is for surveys.
	}
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), int(math.Ceil(threads))))
}

// sendingThreads estimates how many threads the open loop needs for sending, with
// room to catch up after a stall.
func sendingThreads(writes, reads float64) float64 {
	return (reads + readsPerWrite*writes) / readsPerThread
}

// busyThreads also allows for checking the answers.
func (o Options) busyThreads(writes, reads float64) float64 {
	threads := sendingThreads(writes, reads)
	if o.Workload == Murmur {
		threads *= murmurWeight
	}
	if o.Clients > 0 {
		threads += (writes + o.crowdReads()*reads) / thinPerThread
	}
	if o.Burst.RESP {
		threads += (o.Burst.WriteRate + o.Burst.ReadRate) / thinPerThread
	}
	return threads
}
