package resp

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

// BenchmarkPipelinedReads times one connection's pipelines on a follower, while another
// connection may write the same keys as fast as it can. Most of the keys are absent.
func BenchmarkPipelinedReads(b *testing.B) {
	const keys = 10_000
	nodes := devclustertest.Start(b, devcluster.Options{Nodes: 5, Shards: 16}).Nodes
	writer, writers := dial(b, nodes[3].RESP), new(sync.WaitGroup)
	defer writers.Wait()
	for _, load := range []string{"idle", "written"} {
		if load == "written" {
			stop := make(chan struct{})
			defer close(stop)
			writers.Go(func() {
				for {
					select {
					case <-stop:
						return
					default:
						writer.do("SET k%d v", rand.N(keys/2))
					}
				}
			})
		}
		for _, form := range [][3]string{
			{"plain", "READWRITE", "GET k%d"}, {"MAXAGE-0", "READWRITE", "CS.GET k%d MAXAGE 0"}, {"READONLY", "READONLY", "GET k%d"},
		} {
			for _, depth := range []int{1, 32, 256} {
				b.Run(fmt.Sprint(load, "/", form[0], "/", depth), func(b *testing.B) {
					c := dial(b, nodes[4].RESP)
					c.play(form[1] + " => +OK")
					for b.Loop() {
						var text strings.Builder
						for range depth {
							fmt.Fprintf(&text, form[2]+"\r\n", rand.N(keys))
						}
						c.send(text.String())
						c.receiveMany(depth)
					}
				})
			}
		}
	}
}
