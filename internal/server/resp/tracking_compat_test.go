//go:build compat

package resp

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

// BenchmarkInvalidation reports how much later than a follower's own copy a cache learns of a write. A read that waits at
// the follower for the write's position tells the first. Each key is read for the first time, a moment before its write.
func BenchmarkInvalidation(b *testing.B) {
	cluster := devclustertest.Start(b, devcluster.Options{Nodes: 4, Shards: testShards, GatewaysPerRegion: 1})
	follower := cluster.Nodes[3].RESP
	for _, server := range []struct{ name, addr string }{{"node", follower}, {"gateway", cluster.Gateways[0].RESP}} {
		for _, mode := range []string{"", "BCAST"} {
			b.Run(server.name+"/"+mode, func(b *testing.B) {
				cache, probe, writer := dial(b, server.addr), dial(b, follower), dial(b, cluster.Nodes[0].RESP)
				defer cache.Close()
				cache.play("HELLO 3 => ...\nCLIENT TRACKING ON " + mode + " => +OK")
				var lags, delays []time.Duration
				for last := positionIn(writer.do("CS.SET {t}first v")); b.Loop(); {
					key := fmt.Sprint("{t}", last)
					for got := cache.do("GET %s", key); got != "_"; {
						got = cache.receive()
					}
					probe.send(encode("CS.GET", key, "LOCAL", "AFTER", fmt.Sprint(last+1)))
					var applied, told time.Time
					var waiting sync.WaitGroup
					waiting.Go(func() { probe.receive(); applied = time.Now() })
					waiting.Go(func() {
						for got := ""; !strings.Contains(got, key); {
							got = cache.receive()
						}
						told = time.Now()
					})
					sent := time.Now()
					last = positionIn(writer.do("CS.SET %s v", key))
					waiting.Wait()
					lags, delays = append(lags, applied.Sub(sent)), append(delays, told.Sub(applied))
				}
				for name, all := range map[string][]time.Duration{"write-to-follower": lags, "further": delays} {
					slices.Sort(all)
					b.ReportMetric(all[len(all)/2].Seconds()*1000, name+"-p50-ms")
					b.ReportMetric(all[len(all)*99/100].Seconds()*1000, name+"-p99-ms")
				}
			})
		}
	}
}

// positionIn takes the reply of a CS. write.
func positionIn(reply string) int {
	position, _ := strconv.Atoi(strings.TrimSuffix(reply[strings.LastIndexByte(reply, ':')+1:], "]"))
	return position
}
