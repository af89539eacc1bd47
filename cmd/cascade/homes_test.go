package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/harm"
	"github.com/cascade-kv/cascade/internal/lab/respclient"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// homedCluster is a cluster with the ways to ask it for a tag.
type homedCluster struct {
	*devcluster.Cluster
	t       *testing.T
	clients []*cascade.Client // To a node, and to a gateway.
}

func startHomed(t *testing.T, regions, shards int, homes ...shard.Region) homedCluster {
	c := homedCluster{t: t, Cluster: devclustertest.Start(t, devcluster.Options{Nodes: 4, Regions: regions, Shards: shards, Homes: homes, GatewaysPerRegion: 1, Faults: true})}
	for _, addr := range []string{c.Addr(), c.Gateways[0].RESP} {
		client, err := cascade.Dial(t.Context(), addr, cascade.Options{})
		c.check(err)
		t.Cleanup(func() { _ = client.Close() })
		c.clients = append(c.clients, client)
	}
	return c
}

func (c homedCluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c homedCluster) try(args ...string) (string, error) {
	var out strings.Builder
	root, target := newRootCommand(), "--addr="+c.Addr()
	if args[0] == "homes" || args[0] == "recover" {
		target = "--control=" + c.ControlAddrs[0]
	}
	root.SetArgs(append(args, target))
	root.SetOut(&out)
	root.SetErr(c.t.Output())
	err := root.ExecuteContext(c.t.Context())
	return strings.TrimSpace(out.String()), err
}

func (c homedCluster) run(args ...string) string {
	c.t.Helper()
	out, err := c.try(args...)
	c.check(err)
	return out
}

func (c homedCluster) redis(addr string, words ...string) respclient.Reply {
	c.t.Helper()
	conn, err := net.Dial("tcp", addr)
	c.check(err)
	defer conn.Close()
	_, err = conn.Write(respclient.AppendCommand(nil, words...))
	c.check(err)
	reply, err := respclient.NewReader(conn).Next()
	c.check(err)
	return reply
}

// tag requires every interface to give the same.
func (c homedCluster) tag(region shard.Region) string {
	c.t.Helper()
	tags := []string{c.run("tag", string(region), "u42")}
	for _, addr := range []string{c.Nodes[1].RESP, c.Gateways[0].RESP} {
		tags = append(tags, string(c.redis(addr, "CS.TAG", string(region), "u42").Text))
	}
	for _, client := range c.clients {
		tag, err := client.Tag(c.t.Context(), region, "u42")
		c.check(err)
		tags = append(tags, tag)
	}
	if len(slices.Compact(slices.Clone(tags))) != 1 {
		c.t.Fatalf("the interfaces give %q", tags)
	}
	return tags[0]
}

// awaitHomes waits until every node knows homes that point at these regions, and no shard is away.
func (c homedCluster) awaitHomes(regions ...shard.Region) {
	c.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		var status survey.Summary
		c.check(json.Unmarshal([]byte(c.run("status", "--json")), &status))
		known := !slices.ContainsFunc(c.Nodes, func(n *devcluster.Node) bool { return int(c.redis(n.RESP, "CS.HOMES").Number) != len(regions) })
		if behind, _ := c.clients[1].Homes(c.t.Context()); known && len(behind) == len(regions) &&
			slices.EqualFunc(status.Homes, regions, func(h survey.HomeSummary, r shard.Region) bool { return h.Region == r && len(h.Away) == 0 }) {
			return
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("the homes are %+v", status.Homes)
		}
	}
}

func (c homedCluster) wantPrimaryIn(region shard.Region, key string) {
	c.t.Helper()
	var at struct{ Primary shard.NodeID }
	if c.check(json.Unmarshal([]byte(c.run("locate", key, "--json", "--timeout=20s")), &at)); c.Node(at.Primary).Region != region {
		c.t.Errorf("the primary of %s is %s, which is not in %s", key, at.Primary, region)
	}
}

func TestATagOutlastsPointingAndARestoreIntoAnotherShape(t *testing.T) {
	old := startHomed(t, 3, 6)
	if _, err := old.clients[0].Tag(t.Context(), "r1", "u42"); !errors.Is(err, cascade.ErrNoHome) || !errors.Is(err, cascade.ErrInvalid) {
		t.Errorf("without homes: %v", err)
	}
	if reply := old.redis(old.Gateways[0].RESP, "CS.TAG", "r1", "u42"); !strings.HasPrefix(string(reply.Text), "ERR no such home") {
		t.Errorf("without homes: %s", reply.Text)
	}
	old.run("homes", "add", "all")
	old.awaitHomes("r0", "r1", "r2")
	keys := map[shard.Region]string{}
	for _, region := range []shard.Region{"r0", "r1", "r2"} {
		keys[region] = "{" + old.tag(region) + "}:profile"
		old.wantPrimaryIn(region, keys[region])
		old.run("put", keys[region], string(region))
	}
	old.run("homes", "point", "r2", "r0")
	old.awaitHomes("r0", "r1", "r0")
	old.wantPrimaryIn("r0", "{"+old.tag("r2")+"}")
	dir, file := t.TempDir(), filepath.Join(t.TempDir(), "homes.json")
	old.run("backup", dir)
	old.check(os.WriteFile(file, []byte(old.run("homes", "--json")), 0o600))
	old.Stop()

	next := startHomed(t, 2, 24, placement.AllRegions)
	if "{"+next.tag("r1")+"}:profile" == keys["r1"] {
		t.Fatal("the new cluster's own tag is the same, so the restore would prove nothing")
	}
	if _, err := next.try("homes", "import", file); !strings.Contains(fmt.Sprint(err), "would change tags") {
		t.Errorf("an import over other homes: %v", err)
	}
	next.run("restore", dir)
	for region := range keys {
		if got := next.run("get", "{"+next.tag(region)+"}:profile"); got != string(region) {
			t.Errorf("the user of %s has %q", region, got)
		}
	}
	next.awaitHomes("r0", "r1", "r0")
	next.wantPrimaryIn("r1", keys["r1"])
}

func TestBenchWritesFromHomes(t *testing.T) {
	c := startHomed(t, 2, 4, placement.AllRegions)
	for workload, crowd := range map[bench.Workload]int{bench.Plain: 0, bench.Murmur: 4} {
		report, err := bench.Run(t.Context(), c.Addr(), bench.Options{
			Workload: workload, Clients: crowd, FromHome: true, AwayShare: 0.25, Keys: 200, ValueBytes: 100, ReadRate: 200, WriteRate: 300, Duration: 2 * time.Second,
		})
		if c.check(err); len(report.ByRegion) != 2 || report.Wrong.Count > 0 {
			t.Fatalf("%s: the regions are %+v, with %+v", workload, report.ByRegion, report.Wrong)
		}
		for _, r := range report.ByRegion {
			if r.Other.Count == 0 || r.Home.Count <= r.Other.Count {
				t.Errorf("%s: %s wrote %d times at home, and %d times elsewhere", workload, r.Region, r.Home.Count, r.Other.Count)
			}
		}
	}
}

func TestANodeThatMissesARestoreGivesNoOldTags(t *testing.T) {
	old, dir := startHomed(t, 1, 4, placement.AllRegions), t.TempDir()
	homes, err := old.clients[0].Homes(t.Context())
	old.check(err)
	old.run("put", "key", "value")
	old.run("backup", dir)
	old.Stop()

	next := startHomed(t, 1, 1, placement.AllRegions)
	var at struct{ Followers []struct{ ID shard.NodeID } }
	next.check(json.Unmarshal([]byte(next.run("locate", "key", "--json", "--timeout=20s")), &at))
	away := next.Node(at.Followers[0].ID)
	if away == next.Nodes[0] { // The commands ask the first.
		next.Nodes[0], next.Nodes[1] = next.Nodes[1], away
	}
	away.Kill()
	_, refusal := next.try("restore", dir)
	if refusal == nil {
		next.Controls[0].Kill()
	}
	if next.check(away.Restart()); refusal != nil {
		if !strings.Contains(refusal.Error(), "node "+string(away.ID)) {
			t.Errorf("the restore does not name the node: %v", refusal)
		}
		next.check(next.WaitReady(t.Context()))
		next.run("restore", dir)
	}
	next.check(next.WaitReady(t.Context()))
	client, err := cascade.Dial(t.Context(), away.Addr, cascade.Options{})
	next.check(err)
	defer client.Close()
	if got, err := client.Homes(t.Context()); err != nil || !slices.Equal(got, homes) {
		t.Errorf("the node has the homes %v, and not %v: %v", got, homes, err)
	}
}

// Only the first node hears of a home. The store is then lost and rebuilt without that node, and another home is ordered.
func TestAHomeThatOnlySilentNodesKnowKeepsItsSlots(t *testing.T) {
	c := startHomed(t, 4, 8)
	knower, others, store := c.Nodes[0], c.Nodes[1:], c.Controls[0]
	order := func(region shard.Region) error {
		client, err := control.Dial(control.Options{Endpoints: c.ControlAddrs})
		c.check(err)
		defer client.Close()
		_, err = client.Order(t.Context(), control.OnceHomesAreSaved(t.Context(), nil, func(l *placement.Layout) error { return l.AddHomes(region) }))
		return err
	}
	cut := harm.Impose(fault.Rules{NoControl: true})
	for _, node := range others {
		c.check(errors.Join(cut.Do(node), node.AwaitFaults()))
	}
	c.await("the home is proposed", func() bool { return order("r0") == nil })
	c.await("status names the nodes that lack the home", func() bool {
		if reply := string(c.redis(knower.RESP, "CS.TAG", "r0", "u42").Text); strings.HasPrefix(reply, "u42") {
			t.Fatalf("the only node that knows of the home gave the tag %s", reply)
		}
		status, _ := c.try("status")
		return strings.Contains(status, "New homes (r0)") && strings.Contains(status, "from nodes n1, n2, n3;") && logged(store, "a new home has to wait")
	})
	if reply := string(c.redis(knower.RESP, "CS.TAG", "r0", "u42").Text); !strings.HasPrefix(reply, "UNAVAILABLE") {
		t.Errorf("a proposed home answers %q", reply)
	}
	var proposed shard.Homes
	c.check(json.Unmarshal([]byte(c.run("homes", "--json")), &proposed))

	knower.Kill()
	store.Kill()
	c.check(errors.Join(os.RemoveAll(store.Dir), os.Mkdir(store.Dir, 0o700), store.Restart(), cut.Undo(others...)))
	c.await("the store is rebuilt, and a second home waits for the silent node", func() bool {
		_, _ = c.try("recover", "--members-stopped", "--no-other-nodes") // It fails until the nodes have reported.
		err, unsaved := order("r1"), new(control.UnsavedHomesError)
		if err == nil {
			t.Fatal("slots were given out while a node that may know of a home was silent")
		}
		return errors.As(err, &unsaved) && slices.Equal(unsaved.Nodes, []shard.NodeID{knower.ID})
	})

	c.check(knower.Restart())
	c.check(c.WaitReady(t.Context()))
	c.run("homes", "add", "r1")
	for _, node := range c.Nodes {
		c.await("a node has both homes", func() bool { return c.redis(node.RESP, "CS.HOMES").Number == 2 })
	}
	if got, want := c.tag("r0"), proposed[0].Tag("u42"); got != want {
		t.Errorf("the tag is %s, and not %s", got, want)
	}
}

func TestARepeatedOrderWaitsForItsHome(t *testing.T) {
	c := startHomed(t, 2, 4)
	cut, away := harm.Impose(fault.Rules{NoControl: true}), c.Nodes[3]
	c.check(errors.Join(cut.Do(away), away.AwaitFaults()))
	add := func() error {
		brief, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		root := newRootCommand()
		root.SetArgs([]string{"homes", "add", "r1", "--control=" + c.ControlAddrs[0]})
		return root.ExecuteContext(brief)
	}
	c.await("the home is proposed", func() bool {
		_ = add()
		listed, _ := c.try("homes", "--json")
		return strings.Contains(listed, `"proposed"`)
	})
	if add() == nil {
		t.Error("the repeat succeeded, and the home gives no tags")
	}
	c.check(cut.Undo(away))
	c.await("the order succeeds", func() bool { return add() == nil })
}

func (c homedCluster) await(what string, done func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func logged(p *devcluster.Process, text string) bool {
	log, _ := os.ReadFile(p.Log)
	return strings.Contains(string(log), text)
}
