package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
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
	next.check(twin.Restart())
	next.awaitRedisPort(twin)
	for range 2 { // The first may come before they have met.
		if givesTag() && got != want {
			t.Fatalf("beside a node that had missed the restore too, it gave the tag %s, and not %s", got, want)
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
