package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/placement"
)

const (
	// WAITAOF blocks a connection, so their number bounds the batches in flight.
	// One costs the servers least, and several acknowledge soonest.
	thriftyLanes = 1
	quickLanes   = 8
	maxSetBatch  = 1024
)

// valkeyCluster is a primary, two secondaries with an AOF, and a tree of replicas
// that never touch the disk.
type valkeyCluster struct {
	primary   *devcluster.Process
	readers   []*respPipeline
	probers   []*respPipeline
	sets      chan set
	stopLanes context.CancelFunc
}

// set is a write that waits for its batch.
type set struct {
	key      string
	value    []byte
	done     func(error)
	commands [][]string // If set, they take the place of a SET.
}

// valkeyParent lays servers 3 and up below the secondaries, with Cascade's fan-out.
func valkeyParent(i int) int {
	const fanout = placement.DefaultFanout
	switch follower := i - syncCopies; {
	case follower < 0:
		return 0
	case follower < fanout:
		return 1 + follower%2
	default:
		return syncCopies + follower%fanout
	}
}

func startValkey(ctx context.Context, s *site) (cluster, error) {
	if s.secure {
		if err := s.makeValkeyCredentials(); err != nil {
			return nil, err
		}
	}
	for i := range syncCopies + s.followers {
		if err := spawnValkey(ctx, s, i); err != nil {
			return nil, err
		}
	}
	for i := 1; i < syncCopies+s.followers; i++ {
		if err := awaitValkey(ctx, s, i, "master_link_status:up"); err != nil {
			return nil, err
		}
	}
	c := &valkeyCluster{primary: s.processes[0], sets: make(chan set, maxPipelined)}
	if err := c.dialFollowers(s); err != nil {
		return nil, err
	}
	if s.followers > 1 {
		return c, c.writeOn(s, thriftyLanes)
	}
	return c, c.writeOn(s, quickLanes)
}

// dialFollowers opens connections that end when their servers do.
func (c *valkeyCluster) dialFollowers(s *site) error {
	c.readers, c.probers = nil, nil
	servers := syncCopies + s.followers
	for i := min(syncCopies, servers-1); i < servers; i++ { // Without followers, a secondary.
		reader, err := s.dialPipeline(i, s.coalesce)
		if err != nil {
			return err
		}
		prober, err := s.dialPipeline(i, 0)
		if err != nil {
			return err
		}
		c.readers, c.probers = append(c.readers, reader), append(c.probers, prober)
	}
	return nil
}

func spawnValkey(ctx context.Context, s *site, i int) error {
	name := fmt.Sprint("v", i)
	dir := filepath.Join(s.dir, name)
	if err := os.Mkdir(dir, 0o750); err != nil {
		return err
	}
	args := []string{
		"--bind", loopback, "--port", s.port(i), "--dir", dir, "--save", "",
		"--repl-diskless-sync-delay", "0", "--repl-diskless-load", "swapdb",
		"--client-output-buffer-limit", "replica 0 0 0", // No full copy after the fill.
	}
	if i < syncCopies {
		args = append(args, "--appendonly", "yes", "--appendfsync", "always")
	}
	if s.secure {
		args = append(args, s.valkeyTLSFlags(s.writePort(i))...)
	}
	if i == 0 {
		args = append(args, "--hz", "500") // An idle server notices WAITAOF's timeout only on this tick.
	} else {
		// A replica whose parent is not ready would wait a second to ask again.
		parent, ready := valkeyParent(i), "master_link_status:up"
		if parent == 0 {
			ready = "role:master"
		}
		if err := awaitValkey(ctx, s, parent, ready); err != nil {
			return err
		}
		args = append(args, "--replicaof", loopback, s.writePort(parent))
	}
	return s.spawn(name, args...)
}

func awaitValkey(ctx context.Context, s *site, i int, line string) error {
	return s.until(ctx, func(ctx context.Context) error {
		conn, err := dialRESP(s.addr(i))
		if err != nil {
			return err
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		info, err := conn.do("INFO", "replication")
		if err == nil && !bytes.Contains(info, []byte(line)) {
			err = fmt.Errorf("server %d does not report %s", i, line)
		}
		return err
	})
}

// writeOn replaces the writing connections. Call it while no write is in flight.
func (c *valkeyCluster) writeOn(s *site, lanes int) error {
	if c.stopLanes != nil {
		c.stopLanes()
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.stopLanes = cancel
	s.onClose(cancel)
	// Whichever lane holds the pacer gathers the next batch.
	turn := make(chan pacer, 1)
	turn <- pacer{gap: s.coalesce}
	for range lanes {
		conn, err := dialSecureRESP(net.JoinHostPort(loopback, s.writePort(0)), s.valkeyTLS)
		if err != nil {
			return err
		}
		s.onClose(func() { conn.Close() })
		go c.write(ctx, conn, turn)
	}
	return nil
}

func (c *valkeyCluster) write(ctx context.Context, conn *respConn, turn chan pacer) {
	var batch []set
	var broken error
	for ctx.Err() == nil {
		pace := <-turn
		batch = c.gather(ctx, &pace, batch[:0])
		turn <- pace
		if broken == nil && len(batch) > 0 { // After an error, replies would be matched wrongly.
			broken = c.commit(conn, batch)
		}
		for _, w := range batch {
			w.done(broken)
		}
	}
}

func (c *valkeyCluster) gather(ctx context.Context, pace *pacer, batch []set) []set {
	select {
	case first := <-c.sets:
		batch = append(batch, first)
	case <-ctx.Done():
		return batch
	}
	pace.wait()
	for len(batch) < maxSetBatch && len(c.sets) > 0 {
		batch = append(batch, <-c.sets)
	}
	return batch
}

// commit sends a batch of SETs and then, once they are answered, one WAITAOF.
func (c *valkeyCluster) commit(conn *respConn, batch []set) error {
	replies := 0
	for _, w := range batch {
		if replies += max(1, len(w.commands)); w.commands == nil {
			conn.queue("SET", w.key, string(w.value))
		}
		for _, command := range w.commands {
			conn.queue(command...)
		}
	}
	if err := errors.Join(conn.SetDeadline(time.Now().Add(catchUpTimeout)), conn.flush()); err != nil {
		return err
	}
	for range replies {
		if _, err := readReply(conn.replies); err != nil {
			return err
		}
	}
	return c.awaitDurable(conn)
}

// awaitAOF gives up after a millisecond. A secondary that reads a write together
// with the request for its offset answers before it fsyncs, and would not report
// again for a second. A new WAITAOF asks it at once.
func awaitAOF(conn *respConn) (durable bool, err error) {
	if _, err := conn.do("WAITAOF", "1", "2", "1"); err != nil {
		return false, err
	}
	durable = true
	for _, want := range []string{"1", "2"} {
		copies, err := readReply(conn.replies)
		if err != nil {
			return false, err
		}
		durable = durable && string(copies) == want
	}
	return durable, nil
}

func (c *valkeyCluster) put(key string, value []byte, done func(error)) {
	select {
	case c.sets <- set{key: key, value: value, done: done}:
	default:
		done(errBacklog)
	}
}

func (c *valkeyCluster) get(follower int, key string, done func([]byte, error)) {
	c.readers[follower].get(key, done)
}

func (c *valkeyCluster) probe(follower int, key string, done func([]byte, error)) {
	c.probers[follower].get(key, done)
}

func (c *valkeyCluster) fill(ctx context.Context, rows iter.Seq2[string, []byte]) error {
	return putAll(ctx, c, rows)
}

func (c *valkeyCluster) leader() *devcluster.Process { return c.primary }
