//go:build faults

package faults

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/fair"
	"github.com/cascade-kv/cascade/internal/lab/verify/workload"
	"github.com/cascade-kv/cascade/internal/shard"
)

// nextWave is all that waits between waves, as in the manual. Each node is a host of its own name.
func (n *nemesis) nextWave() (nodes []*devcluster.Node) {
	cmd := command(n.ctx, n.cluster, "waves", "--next", filepath.Join(n.cluster.Dir, "rollout"), "--wait", healLimit.String(), "--addr", n.cluster.Nodes[0].Addr)
	var complaints strings.Builder
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		n.must(fmt.Errorf("%w: %s", err, &complaints))
	}
	for _, host := range strings.Fields(string(out)) {
		nodes = append(nodes, n.cluster.Node(shard.NodeID(host)))
	}
	return nodes
}

func TestRestartingInWavesFailsNoRequest(t *testing.T) {
	fair.Run(t, func(t *testing.T) {
		const groups, size = 2, 8
		cluster := devclustertest.Start(t, devcluster.Options{Nodes: groups * size, Followers: size - shard.FullSet, Shards: 4, Regions: 2, Fanout: 2})
		options := workload.Options{Addr: strings.Join(cluster.Addrs(), ","), Path: filepath.Join(cluster.Dir, "history"), Seed: 1, Clients: 8}
		restarted, waves := map[shard.NodeID]bool{}, 0
		scenario := Scenario{play: func(n *nemesis) {
			for wave := n.nextWave(); wave != nil && !t.Failed(); waves++ {
				end := n.planned(n.others(wave...)[0], "restart %v together", ids(wave))
				n.sleep(ruleDelay)
				var stopping sync.WaitGroup
				for _, node := range wave {
					if restarted[node.ID] {
						t.Errorf("%s is in a second wave", node.ID)
					}
					restarted[node.ID] = true
					stopping.Go(node.Terminate)
				}
				stopping.Wait()
				for _, node := range wave {
					n.restart(node.Process)
				}
				wave = n.nextWave()
				end()
			}
		}}
		err := workload.Record(t.Context(), options, healLimit, func(r *workload.Recorder) error {
			return Run(t.Context(), cluster, r, scenario, 0, slog.New(slog.NewTextHandler(t.Output(), nil)))
		})
		if err != nil {
			t.Fatal(err)
		}
		wantPromisesKept(t, options.Path)
		if len(restarted) != groups*size || waves > size {
			t.Errorf("%d nodes restarted in %d waves", len(restarted), waves)
		}
	})
}
