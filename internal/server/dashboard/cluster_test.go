package dashboard

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"sync"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/wire"
)

// hammer writes and reads one key until the test ends.
func hammer(t *testing.T, c *devcluster.Cluster, key string) {
	ctx, stop := context.WithCancel(t.Context())
	client, err := cascade.Dial(ctx, c.Addr(), cascade.Options{})
	if err != nil {
		t.Fatal(err)
	}
	var load sync.WaitGroup
	load.Go(func() {
		for ctx.Err() == nil { // Requests may fail here, since the test kills a node.
			_, _ = client.Put(ctx, key, []byte("v"))
			for range 20 {
				_, _ = client.Get(ctx, key)
			}
		}
	})
	t.Cleanup(func() {
		stop()
		load.Wait()
		client.Close()
	})
}

func TestRealCluster(t *testing.T) {
	c := devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: 8, Regions: 2})
	hammer(t, c, "celebrity")
	url := c.Nodes[0].URL
	o, _ := await(t, url+"/api/overview", func(o Overview) bool {
		return len(o.Problems) == 0 && len(o.HotKeys) > 0 && o.Total.Lag != nil && o.Total.ReadLatency != nil && o.Total.WriteLatency != nil
	})
	if o.HotKeys[0].Key != "celebrity" || len(o.HotShards) != 1 || o.HotShards[0].Shard != o.HotKeys[0].Shard {
		t.Errorf("hot keys %+v, hot shards %+v", o.HotKeys, o.HotShards)
	}
	await(t, url+"/api/tree?key=celebrity", func(got tree) bool {
		return len(got.Nodes) == 5 && !slices.ContainsFunc(got.Nodes, func(n treeNode) bool {
			return n.State != fresh || n.Role != wire.Primary && (n.Lag == nil || n.Parent == "")
		})
	})
	top, err := exec.Command(devclustertest.Binary(t), "top", "--addr", c.Addr(), "--interval", "3s").CombinedOutput()
	if err != nil || !bytes.Contains(top, []byte("  celebrity\n")) {
		t.Errorf("top: %v\n%s", err, top)
	}
	// The series of refused and of rejected commands start with the first.
	redisClient := redis.NewClient(&redis.Options{Addr: c.Nodes[0].Addr})
	defer redisClient.Close()
	if redisClient.FlushAll(t.Context()).Err() == nil {
		t.Error("FLUSHALL was not refused")
	}
	if redisClient.Do(t.Context(), "GET").Err() == nil {
		t.Error("a GET without a key was not rejected")
	}
	checkMetrics(t, url)

	primary := c.Node(o.HotShards[0].Primary)
	if primary.Kill(); primary == c.Nodes[0] {
		url = c.Nodes[1].URL
	}
	await(t, url+"/api/overview", func(o Overview) bool {
		return o.Total.Up == 4 && o.Writable == 8 && slices.ContainsFunc(o.Events, func(e Event) bool {
			return e.Kind == "took over" && e.Reason != "" && e.Peers == "node "+string(primary.ID)
		})
	})
}

// checkMetrics requires every node's metric that the alerts and the manual name, and no
// label that multiplies series. Those of tokens need a secure cluster, and package auth tests them with the Grafana dashboard.
func checkMetrics(t *testing.T, url string) {
	_, metrics := fetch(t, url+"/metrics")
	for _, path := range []string{"../../../deploy/alerts.yml", "../../../docs/operations.md"} {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range regexp.MustCompile(`\b(cascade|process)_[a-z_]+`).FindAll(text, -1) {
			if !regexp.MustCompile(`^cascade_(gateway|archive|token)_`).Match(name) && !regexp.MustCompile(`(?m)^(# TYPE )?`+string(name)+`\b`).Match(metrics) {
				t.Errorf("%s names %s, which nodes do not export", path, name)
			}
		}
	}
	for _, line := range regexp.MustCompile(`(?m)^cascade_\w+\{.*`).FindAll(metrics, -1) {
		if !regexp.MustCompile(`\{((le|kind|for|fate|command)="[^"]+",?)+\} |^cascade_node_info`).Match(line) {
			t.Errorf("a metric has labels: %s", line)
		}
	}
}

func TestEveryAlertHasARunbookEntryAndATest(t *testing.T) {
	rules, _ := os.ReadFile("../../../deploy/alerts.yml")
	tests, _ := os.ReadFile("../../../deploy/alerts_test.yml")
	manual, _ := os.ReadFile("../../../docs/operations.md")
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllSubmatch(rules, -1)
	for _, alert := range alerts {
		if name := string(alert[1]); !bytes.Contains(manual, []byte("### "+name+"\n")) || !bytes.Contains(tests, alert[1]) {
			t.Errorf("%s lacks a runbook entry or a test", name)
		}
	}
	if len(alerts) == 0 {
		t.Error("found no alerts")
	}
}
