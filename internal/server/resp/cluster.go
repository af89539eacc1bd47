package resp

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/server/slots"
	"github.com/cascade-kv/cascade/internal/shard"
)

// This file describes the cluster to Redis Cluster clients. Nothing that such a client sends
// on a connection tells it from a standalone one, which must never be redirected. So the
// owners are named by another port, and only connections to that one get MOVED.

// endpoint returns where a node takes cluster clients. Redis puts no brackets around an IPv6 address.
func endpoint(node placement.Node) (host string, port int64) {
	host, digits, _ := net.SplitHostPort(node.Addr)
	port, _ = strconv.ParseInt(digits, 10, 64)
	return host, port
}

// redisID returns a node's name in the form that Redis has: forty hexadecimal digits.
func (s *Server) redisID(node shard.NodeID) string {
	sum := sha256.Sum256([]byte(string(s.opts.Cluster) + "/" + string(node)))
	return hex.EncodeToString(sum[:20])
}

func (c *conn) mode() string {
	if c.view.owners != nil {
		return "cluster"
	}
	return "standalone"
}

// defaultOrder is by shard for a cluster client. It spreads a pipeline over the nodes as
// it likes, so no program can rely on more. A gateway promises the same.
func (c *conn) defaultOrder() order {
	if c.view.owners != nil || c.server.opts.Gateway {
		return withinShards
	}
	return acrossShards
}

func (c *conn) cluster(a args) {
	s, sub := c.server, keyword(a[1])
	describe := map[string]func([]slots.Range){
		"slots": c.clusterSlots, "shards": c.clusterShards, "nodes": c.clusterNodes, "info": c.clusterInfo,
	}[sub]
	switch {
	case s.opts.Owners == nil:
		c.out.refusal(invalid("This instance has cluster support disabled"))
	case describe != nil && len(a) == 2:
		c.pause()
		var ranges []slots.Range
		c.await(func() { ranges = s.opts.Owners.Ranges() })
		describe(ranges)
	case sub == "myid" && len(a) == 2:
		c.out.text(s.redisID(s.opts.Node))
	case sub == "keyslot" && len(a) == 3:
		c.out.integer(int64(slots.SlotOf(a[2])))
	default:
		c.out.refusal(errSubcommand(a))
	}
}

// clusterSlots names no replicas. A read would be no quicker there, and could pass the write before it.
func (c *conn) clusterSlots(ranges []slots.Range) {
	o := &c.out
	o.array(len(ranges))
	for _, r := range ranges {
		host, port := endpoint(r.Owner)
		o.array(3)
		o.integer(int64(r.First))
		o.integer(int64(r.Last))
		o.array(4)
		o.text(host)
		o.integer(port)
		o.text(c.server.redisID(r.Owner.ID))
		o.pairs(0)
	}
}

// byOwner returns each owner's ranges.
func byOwner(ranges []slots.Range) (all [][]slots.Range) {
	index := map[shard.NodeID]int{}
	for _, r := range ranges {
		if _, seen := index[r.Owner.ID]; !seen {
			index[r.Owner.ID], all = len(all), append(all, nil)
		}
		all[index[r.Owner.ID]] = append(all[index[r.Owner.ID]], r)
	}
	return all
}

func (c *conn) clusterShards(ranges []slots.Range) {
	o, all := &c.out, byOwner(ranges)
	o.array(len(all))
	for _, own := range all {
		o.pairs(2)
		o.text("slots")
		o.array(2 * len(own))
		for _, r := range own {
			o.integer(int64(r.First))
			o.integer(int64(r.Last))
		}
		host, port := endpoint(own[0].Owner)
		o.text("nodes")
		o.array(1)
		o.pairs(7)
		for _, word := range []string{"id", c.server.redisID(own[0].Owner.ID), "ip", host, "endpoint", host, "role", "master", "health", "online"} {
			o.text(word)
		}
		o.text("port")
		o.integer(port)
		o.text("replication-offset")
		o.integer(0)
	}
}

// clusterNodes always lists this node, as Redis does. Lettuce needs that line.
func (c *conn) clusterNodes(ranges []slots.Range) {
	var text []byte
	self, listed := c.server.opts.Owners.Self(), false
	list := func(node placement.Node, own []slots.Range) {
		flags := "master"
		if node.ID == self.ID {
			flags, listed = "myself,master", true
		}
		host, port := endpoint(node)
		text = fmt.Appendf(text, "%s %s:%d@%d %s - 0 0 0 connected", c.server.redisID(node.ID), host, port, port, flags)
		for _, r := range own {
			text = fmt.Appendf(text, " %d-%d", r.First, r.Last)
		}
		text = append(text, '\n')
	}
	for _, own := range byOwner(ranges) {
		list(own[0].Owner, own)
	}
	if !listed {
		list(self, nil)
	}
	c.out.bulk(text)
}

func (c *conn) clusterInfo(ranges []slots.Range) {
	owners, health := len(byOwner(ranges)), "ok"
	if c.server.opts.Owners.CutOff() {
		health = "fail"
	}
	c.out.text(strings.ReplaceAll(fmt.Sprintf(`cluster_state:%s
cluster_slots_assigned:%d
cluster_slots_ok:%[2]d
cluster_slots_pfail:0
cluster_slots_fail:0
cluster_known_nodes:%d
cluster_size:%[3]d
`, health, shard.MaxShards, owners), "\n", "\r\n"))
}
