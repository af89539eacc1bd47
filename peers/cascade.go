package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
)

const (
	fillBatchRows = 200
	fillBatches   = 16 // In flight.
)

// cascadeCluster is `cascade dev` and the public client, both with their defaults.
type cascadeCluster struct {
	dev     *devcluster.Cluster
	writer  *cascade.Client
	prober  *cascade.Client
	readers map[cascade.NodeID]*cascade.Client
	shards  []cascade.Location
}

func startCascade(ctx context.Context, s *site) (cluster, error) {
	// devcluster takes one executable, so a script adds the affinity.
	pinned := filepath.Join(s.dir, "pinned")
	quoted := "'" + strings.ReplaceAll(s.program, "'", `'\''`) + "'"
	script := fmt.Sprintf("#!/bin/sh\nexec %s \"$@\"\n", strings.Join(s.cpus.command(quoted), " "))
	if err := os.WriteFile(pinned, []byte(script), 0o700); err != nil {
		return nil, err
	}
	dev, err := devcluster.Start(ctx, devcluster.Options{
		Binary: pinned, Dir: filepath.Join(s.dir, "data"), Nodes: syncCopies + s.followers, Shards: s.shards, BasePort: s.basePort,
		GatewaysPerRegion: s.gateways, Secure: s.secure, SyncSets: s.syncSets,
	})
	if err != nil {
		return nil, err
	}
	s.processes = dev.Processes()
	s.onClose(dev.Stop)
	if err := dev.WaitReady(ctx); err != nil {
		return nil, err
	}
	c := &cascadeCluster{dev: dev, readers: map[cascade.NodeID]*cascade.Client{}}
	return c, c.connect(ctx, s)
}

func (c *cascadeCluster) connect(ctx context.Context, s *site) (err error) {
	dial := func(prefer cascade.NodeID) (*cascade.Client, error) {
		client, err := cascade.Dial(ctx, c.dev.Addr(), cascade.Options{Prefer: prefer, Credentials: c.dev.ClientCredentials()})
		if err == nil {
			s.onClose(func() { client.Close() })
		}
		return client, err
	}
	if c.writer, err = dial(""); err != nil {
		return err
	}
	if c.prober, err = dial(""); err != nil {
		return err
	}
	for _, node := range c.dev.Nodes {
		if c.readers[node.ID], err = dial(node.ID); err != nil {
			return err
		}
	}
	c.shards = make([]cascade.Location, s.shards)
	for id := range c.shards {
		err := s.until(ctx, func(ctx context.Context) (err error) {
			at := &c.shards[id]
			if *at, err = c.writer.Locate(ctx, cascade.ShardID(id)); err == nil && len(at.Secondaries) != syncCopies-1 {
				err = fmt.Errorf("shard %d has %d secondaries", id, len(at.Secondaries))
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// follower returns a key's i-th follower, or without followers a secondary.
func (c *cascadeCluster) follower(i int, key string) cascade.NodeID {
	at := &c.shards[c.writer.ShardOf(key)]
	if len(at.Followers) == 0 {
		return at.Secondaries[0]
	}
	return at.Followers[i%len(at.Followers)]
}

func (c *cascadeCluster) put(key string, value []byte, done func(error)) {
	c.writer.PutAsync(key, value, func(_ cascade.Written, err error) { done(err) })
}

func (c *cascadeCluster) get(follower int, key string, done func([]byte, error)) {
	c.readers[c.follower(follower, key)].GetAsync(key, func(it cascade.Item, err error) { done(it.Value, err) })
}

// probe names no position, although Cascade could wait for one: the peers cannot.
func (c *cascadeCluster) probe(follower int, key string, done func([]byte, error)) {
	c.prober.GetAsync(key, func(it cascade.Item, err error) { done(it.Value, err) },
		cascade.Local(c.follower(follower, key)), cascade.NoSession())
}

func (c *cascadeCluster) fill(ctx context.Context, rows iter.Seq2[string, []byte]) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fillBatches)
	batches := map[cascade.ShardID][]cascade.Op{}
	send := func(id cascade.ShardID) {
		ops := batches[id]
		delete(batches, id)
		group.Go(func() error {
			return untilAdmitted(ctx, func() error {
				_, err := c.writer.Batch(ctx, ops...)
				return err
			})
		})
	}
	for key, value := range rows {
		id := c.writer.ShardOf(key)
		if batches[id] = append(batches[id], cascade.PutOp(key, value)); len(batches[id]) == fillBatchRows {
			send(id)
		}
	}
	for id := range batches {
		send(id)
	}
	return group.Wait()
}

func (c *cascadeCluster) leader() *devcluster.Process { return c.dev.Node(c.shards[0].Primary).Process }

// untilAdmitted repeats a write of the bulk load, which a cluster slows by refusing it
// while its followers are behind.
func untilAdmitted(ctx context.Context, write func() error) error {
	for {
		if err := write(); !errors.Is(err, cascade.ErrOverloaded) || bench.Sleep(ctx, retryGap) != nil {
			return err
		}
	}
}
