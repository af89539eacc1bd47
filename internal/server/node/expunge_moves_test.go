package node_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

// storeAndRemove writes a marker into each type of key, and removes it in several ways that give no reply with it.
func storeAndRemove(t *testing.T, cluster *devcluster.Cluster, marker string) {
	client := redis.NewClient(&redis.Options{Addr: cluster.Nodes[0].RESP, ReadTimeout: time.Minute})
	defer client.Close()
	commands := [][]any{
		{"SET", "deleted", marker}, {"DEL", "deleted"},
		{"SET", marker, "named"}, {"DEL", marker},
		{"SET", "overwritten", marker}, {"SET", "overwritten", ""},
		{"SET", "{user}:inbox", marker}, {"CS.DELTAG", "user"},
	}
	for _, size := range []int{1, 200} {
		hash, set, sorted := fmt.Sprint("hash", size), fmt.Sprint("set", size), fmt.Sprint("sorted", size)
		for i := range size {
			name := fmt.Sprint("member", i)
			commands = append(commands, []any{"HSET", hash, name, i}, []any{"SADD", set, name}, []any{"ZADD", sorted, i, name})
		}
		commands = append(commands, [][]any{
			{"HSET", hash, marker, marker}, {"HDEL", hash, marker},
			{"SADD", set, marker}, {"SREM", set, marker},
			{"ZADD", sorted, -1, marker}, {"ZREMRANGEBYSCORE", sorted, "-inf", -1},
			{"ZADD", sorted, size, marker}, {"ZREMRANGEBYRANK", sorted, -1, -1},
			{"ZADD", sorted, -2, marker}, {"ZREM", sorted, marker},
		}...)
	}
	_, err := client.Pipelined(t.Context(), func(p redis.Pipeliner) error {
		for _, command := range commands {
			p.Do(t.Context(), command...)
		}
		return nil
	})
	noError(t, err)
}

func TestDeletedDataOfEveryTypeIsErasedAndDoesNotMove(t *testing.T) {
	t.Parallel()
	const early, late = "Op8Qr9St0Uv1Wx2Yz3Ba4", "Zq8Xw3Lk0Vb7Hn5Jd2Rf9"
	const eraseWithin = 30 * time.Second
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Spares: 3, Shards: 4})
	restart := func(eraseWithin string) {
		for _, n := range cluster.Nodes {
			n.Terminate()
			n.Argv = append(n.Argv, "--erase-within", eraseWithin)
			noError(t, n.Restart())
		}
		devclustertest.WaitReady(t, cluster)
	}
	holders := func(text string) []string { return filesHolding(filepath.Join(cluster.Dir, "nodes"), text) }
	if storeAndRemove(t, cluster, early); len(holders(early)) == 0 {
		t.Fatal("the search does not find what was just logged")
	}
	restart("10s")
	for deadline := time.Now().Add(2 * time.Minute); len(holders(early)) > 0; time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			t.Fatalf("%v still hold deleted data", holders(early))
		}
	}

	// No log reaches back to the start now, so a move takes a snapshot. The donors keep what follows, and it grows too old for the new nodes.
	restart("168h")
	storeAndRemove(t, cluster, late)
	time.Sleep(eraseWithin/3 + time.Second)
	added := cluster.Spares
	for _, n := range added {
		n.Argv = append(n.Argv, "--erase-within", eraseWithin.String())
	}
	noError(t, cluster.Grow())
	devclustertest.WaitReady(t, cluster)
	if out, err := exec.CommandContext(t.Context(), devclustertest.Binary(t), "rebalance", "--control", cluster.ControlAddrs[0]).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, n := range added {
		if found := filesHolding(n.Dir, late); len(found) > 0 {
			t.Errorf("a move took deleted data to %v", found)
		}
	}
}
