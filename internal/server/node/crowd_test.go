package node_test

import (
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
)

// With no follower, the whole crowd is on the primary. Each client has one write in flight, which waits for its row.
func BenchmarkCrowdOfColdWriters(b *testing.B) {
	const crowd = 2000
	c := startCold(b, putFiller)
	var clients []*cascade.Client
	for range crowd {
		client, err := cascade.Dial(b.Context(), c.Addr(), cascade.Options{})
		c.check(err)
		defer client.Close()
		clients = append(clients, client)
	}
	c.measure(b, func() {
		var writes latencies
		var writing sync.WaitGroup
		end := time.Now().Add(loadFor)
		for first, client := range clients {
			writing.Go(func() {
				for i := first; time.Now().Before(end); i += crowd {
					began := time.Now()
					_, err := client.Put(b.Context(), loadedKey(i*7919%largeRows), []byte("v"), cascade.IfExists())
					writes.note(began, err)
				}
			})
		}
		writing.Wait()
		b.ReportMetric(float64(len(writes.all))/loadFor.Seconds(), "writes/s")
		writes.report(b, "writes")
	})
}
