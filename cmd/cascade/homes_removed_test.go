package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestARemovedNodeGivesNoTagsFromBeforeARestore(t *testing.T) {
	old, dir := startHomed(t, 2, 16, placement.AllRegions), t.TempDir()
	homes, err := old.clients[0].Homes(t.Context())
	old.check(err)
	old.run("backup", dir)
	old.Stop()

	next := startHomed(t, 2, 1, "r1")
	var id, want, given string
	for user := 0; want == given; user++ { // Homes that overlap give some ids the same tag.
		id = fmt.Sprint("u", user)
		want, err = shard.Homes(homes).Tag("r1", id)
		next.check(err)
		given, err = next.clients[0].Tag(t.Context(), "r1", id)
		next.check(err)
	}
	var at struct{ Followers []struct{ ID shard.NodeID } }
	next.check(json.Unmarshal([]byte(next.run("locate", "key", "--json", "--timeout=20s")), &at))
	away := next.Node(at.Followers[0].ID)
	if away == next.Nodes[0] { // The commands ask the first.
		next.Nodes[0], next.Nodes[1] = next.Nodes[1], away
	}
	away.Kill()
	twin := next.Nodes[0]
	twinsFile := filepath.Join(twin.Dir, "layout")
	oldLayout, err := os.ReadFile(twinsFile)
	next.check(err)
	remove := newRootCommand()
	remove.SetArgs([]string{"remove", string(away.ID), "--control", next.ControlAddrs[0]})
	remove.SetOut(t.Output())
	remove.SetErr(t.Output())
	next.check(remove.ExecuteContext(t.Context()))
	next.await("the backup is restored", func() bool { _, err := next.try("restore", dir, "--resume"); return err == nil })
	next.Controls[0].Kill()
	next.check(away.Restart())

	var client *cascade.Client
	next.await("the removed node serves", func() bool { client, err = cascade.Dial(t.Context(), away.Addr, cascade.Options{}); return err == nil })
	defer client.Close()
	var got string
	givesTag := func() bool {
		got = string(next.redis(away.RESP, "CS.TAG", "r1", id).Text)
		return strings.HasPrefix(got, id+".")
	}
	next.await("it gives a tag", givesTag)
	if got != want {
		t.Errorf("a Redis client got the tag %s, and not %s", got, want)
	}
	next.await("a Go client gets a tag", func() bool { got, err = client.Tag(t.Context(), "r1", id); return err == nil })
	if got != want {
		t.Errorf("a Go client got the tag %s, and not %s", got, want)
	}

	next.requireNoTagAlone(away, id)

	next.check(os.WriteFile(twinsFile, oldLayout, 0o600)) // As if it had missed the restore too.
	away.Kill()                                           // It has just found the twin down, and would not ask it again soon.
	next.check(twin.Restart())
	next.await("the twin gives its layout", func() bool {
		client, err := cascade.Dial(t.Context(), twin.Addr, cascade.Options{})
		return err == nil && client.Close() == nil
	})
	next.check(away.Restart())
	next.awaitRedisPort(away)
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) { // They can take seconds to meet.
		for _, n := range []*devcluster.Node{away, twin} {
			if got := string(next.redis(n.RESP, "CS.TAG", "r1", id).Text); strings.HasPrefix(got, id+".") && got != want {
				t.Fatalf("beside a node that had missed the restore too, %s gave the tag %s, and not %s", n.ID, got, want)
			}
		}
	}
}

func TestOneHealthyShardIsEnoughForTheFirstTagWithoutTheStore(t *testing.T) {
	c := startHomed(t, 2, 16, placement.AllRegions)
	want := c.tag("r1")
	followed := map[shard.NodeID][]string{} // The keys whose shards stay healthy when that node restarts.
	for id := range shard.ID(16) {
		key := string(shard.KeyIn(id, 16))
		var at struct{ Followers []struct{ ID shard.NodeID } }
		c.check(json.Unmarshal([]byte(c.run("locate", key, "--json", "--timeout=20s")), &at))
		for _, follower := range at.Followers {
			followed[follower.ID] = append(followed[follower.ID], key)
		}
	}
	id := slices.MinFunc(slices.Sorted(maps.Keys(followed)), func(a, b shard.NodeID) int { return len(followed[a]) - len(followed[b]) })
	node := c.Node(id)
	c.Controls[0].Kill()
	for range 8 { // The node tries the shards in a random order.
		node.Kill()
		c.check(node.Restart())
		c.awaitRedisPort(node)
		c.await("a shard takes writes", func() bool { return string(c.redis(node.RESP, "SET", followed[id][0], "v").Text) == "OK" })
		if got := string(c.redis(node.RESP, "CS.TAG", "r1", "u42").Text); got != want {
			t.Fatalf("with %d healthy shards, it answered %q, and not %s", len(followed[id]), got, want)
		}
	}
}

// requireNoTagAlone kills every node, and starts only one again.
func (c homedCluster) requireNoTagAlone(node *devcluster.Node, id string) {
	for _, n := range c.Nodes {
		n.Kill()
	}
	c.check(node.Restart())
	c.awaitRedisPort(node)
	if got := string(c.redis(node.RESP, "CS.TAG", "r1", id).Text); strings.HasPrefix(got, id+".") {
		c.t.Errorf("with no other node, it gave a Redis client the tag %s", got)
	}
	brief, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	if client, err := cascade.Dial(brief, node.Addr, cascade.Options{}); err == nil {
		defer client.Close()
		if got, err := client.Tag(brief, "r1", id); err == nil {
			c.t.Errorf("with no other node, it gave a Go client the tag %s", got)
		}
	}
}

func (c homedCluster) awaitRedisPort(node *devcluster.Node) {
	c.await("the node listens", func() bool {
		conn, err := net.Dial("tcp", node.RESP)
		return err == nil && conn.Close() == nil
	})
}
