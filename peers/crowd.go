package main

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/bench"
)

const (
	maxClients = 5000 // Well within the servers' default limits on connections.
	thinSets   = 64   // The writes that may wait in one of Valkey's thin clients.
)

// crowded is a cluster that can serve a crowd.
type crowded interface {
	// dialThin returns an independent client, with connections of its own. Only its put
	// and get are used. A peer's reads from this follower, whichever one get names.
	dialThin(ctx context.Context, s *site, follower int) (cluster, error)
}

// dialCrowd has each client write and read once, so that no run pays for a connection.
func (s *site) dialCrowd(ctx context.Context, c crowded, clients int) error {
	for i := range clients {
		thin, err := c.dialThin(ctx, s, i%s.followers)
		if err == nil {
			err = s.until(ctx, func(ctx context.Context) error { return greet(ctx, thin) })
		}
		if err != nil {
			return fmt.Errorf("client %d of the crowd: %w", i+1, err)
		}
		s.crowd = append(s.crowd, thin)
	}
	return nil
}

func greet(ctx context.Context, c cluster) error {
	const key = "crowd"
	if err := await(ctx, func(done func(error)) { c.put(key, []byte(key), done) }); err != nil {
		return err
	}
	return await(ctx, func(done func(error)) { c.get(0, key, func(_ []byte, err error) { done(err) }) })
}

// writer returns the client of a write: one of the crowd, if there is one.
func (o *openLoad) writer(rng *rand.Rand) cluster {
	if len(o.crowd) == 0 {
		return o.cluster
	}
	return o.crowd[rng.IntN(len(o.crowd))]
}

func (o *openLoad) reader(rng *rand.Rand) cluster {
	if len(o.crowd) > 0 && rng.Float64() < bench.CrowdReadShare {
		return o.writer(rng)
	}
	return o.cluster
}

// thinCascade chooses its own follower, as the Go client does by default.
type thinCascade struct{ cascadeCluster }

func (c *cascadeCluster) dialThin(ctx context.Context, s *site, follower int) (cluster, error) {
	client, err := cascade.Dial(ctx, c.dev.Nodes[syncCopies+follower].Addr, cascade.Options{Credentials: c.dev.ClientCredentials()})
	if err != nil {
		return nil, err
	}
	s.onClose(func() { client.Close() })
	return &thinCascade{cascadeCluster{writer: client}}, nil
}

func (c *thinCascade) get(_ int, key string, done func([]byte, error)) {
	c.writer.GetAsync(key, func(it cascade.Item, err error) { done(it.Value, err) })
}

// oneFollower is a client that is connected to only one.
type oneFollower struct{ cluster }

func (c oneFollower) get(_ int, key string, done func([]byte, error)) { c.cluster.get(0, key, done) }

func (c *valkeyCluster) dialThin(_ context.Context, s *site, follower int) (cluster, error) {
	reader, err := s.dialPipeline(syncCopies+follower, s.coalesce)
	if err != nil {
		return nil, err
	}
	thin := &valkeyCluster{readers: []*respPipeline{reader}, sets: make(chan set, thinSets)}
	return oneFollower{thin}, thin.writeOn(s, 1)
}

func (c *natsCluster) dialThin(ctx context.Context, s *site, follower int) (cluster, error) {
	writer, err := dialNATS(ctx, s, c.entry, s.coalesce)
	if err != nil {
		return nil, err
	}
	reader, err := dialNATS(ctx, s, syncCopies+follower, s.coalesce)
	return oneFollower{&natsCluster{writer: writer, direct: c.direct, readers: []*natsConn{reader}}}, err
}
