package migrate

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// caller sends a server commands that only read, and repeats them if the connection breaks.
type caller struct {
	Server
	conn *conn
}

func (c *caller) close() {
	if c.conn != nil {
		c.conn.close()
		c.conn = nil
	}
}

// outlast repeats an attempt for a while, unless the server refuses it for good.
func outlast(ctx context.Context, attempt func() error) error {
	for until := time.Now().Add(silenceLimit); ; {
		if err := attempt(); err == nil || isRefusal(err) && !passes(err) || time.Now().After(until) || clock.Sleep(ctx, redialPause) != nil {
			return err
		}
	}
}

func (c *caller) pipeline(ctx context.Context, commands [][]string) ([]value, error) {
	replies := make([]value, len(commands))
	return replies, outlast(ctx, func() (err error) {
		if c.conn == nil {
			if c.conn, err = c.dial(ctx); err != nil {
				return err
			}
		}
		for _, words := range commands {
			c.conn.queue(words...)
		}
		err = c.conn.flush()
		for i := 0; i < len(replies) && err == nil; i++ {
			replies[i], err = readValue(c.conn.in)
		}
		if err != nil {
			c.close()
		}
		return err
	})
}

func (c *caller) do(ctx context.Context, words ...string) (value, error) {
	replies, err := c.pipeline(ctx, [][]string{words})
	return replies[0], err
}

// primary is a server to copy. In a cluster it has slots.
type primary struct {
	Server
	slots    slotMap
	self     bool // It is the one that was asked.
	replicas int  // Those that its cluster lists for it.

	witnesses *witnesses
}

// slotMap is what a cluster's node must go on seeing: its own line of ID and slots, and those of all primaries.
// One that is cut off does not learn that it has been replaced, but the others do.
type slotMap struct{ own, all string }

// A key that moves is deleted in one server's stream and made in another's, and those have no common order.
var errResharded = errors.New("its slots are moving, or its cluster has moved one or failed over, so the copy may lack keys; import again into an empty cluster, while the source is at rest")

// findPrimaries returns the server itself, or else the nodes of its cluster that have slots.
func (s Server) findPrimaries(ctx context.Context) ([]primary, error) {
	first, err := s.dial(ctx)
	if err != nil {
		return nil, err
	}
	c := caller{s, first}
	defer c.close()
	if info, err := c.do(ctx, "INFO", "cluster"); err != nil || !bytes.Contains(info.text, []byte("cluster_enabled:1")) {
		return []primary{{Server: s}}, err
	}
	primaries, err := c.clusterNodes(ctx)
	if len(primaries) == 0 && err == nil {
		err = errors.New("no node of its cluster has slots")
	}
	return primaries, err
}

func (c *caller) clusterNodes(ctx context.Context) (primaries []primary, _ error) {
	const idField, addrField, flagsField, primaryField, firstSlotField = 0, 1, 2, 3, 8
	nodes, err := c.do(ctx, "CLUSTER", "NODES")
	var all []string
	replicas := map[string]int{}
	for line := range strings.Lines(string(nodes.text)) {
		fields := strings.Fields(line)
		if len(fields) > primaryField {
			replicas[fields[primaryField]]++
		}
		if len(fields) <= firstSlotField {
			continue
		}
		own := fields[idField] + " " + strings.Join(fields[firstSlotField:], " ")
		p := primary{Server: c.Server, slots: slotMap{own: own}, self: strings.Contains(fields[flagsField], "myself")}
		addr, _, _ := strings.Cut(fields[addrField], "@")
		if colon := strings.LastIndexByte(addr, ':'); !p.self && colon >= 0 { // An IPv6 address has no brackets here.
			p.Addr = net.JoinHostPort(addr[:colon], addr[colon+1:])
		}
		primaries, all = append(primaries, p), append(all, own)
	}
	slices.Sort(all)
	joined := strings.Join(all, "\n")
	for i := range primaries {
		id, _, _ := strings.Cut(primaries[i].slots.own, " ")
		primaries[i].slots.all, primaries[i].replicas = joined, replicas[id]
	}
	return primaries, err
}

// checkSlots makes sure that a cluster's node sees every slot where it was, and is moving none.
func (c *caller) checkSlots(ctx context.Context, slots slotMap) error {
	if slots.own == "" {
		return nil
	}
	now, err := c.clusterNodes(ctx)
	if strings.Contains(slots.own, "[") || !slices.ContainsFunc(now, func(p primary) bool { return p.self && p.slots == slots }) {
		return cmp.Or(err, errResharded)
	}
	return nil
}
