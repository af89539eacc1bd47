package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
)

// etcdCluster is three members with default settings. It has no followers.
type etcdCluster struct {
	first  *devcluster.Process
	client *clientv3.Client
}

func startEtcd(ctx context.Context, s *site) (cluster, error) {
	var members []string
	for i := range syncCopies {
		members = append(members, fmt.Sprintf("e%d=http://%s", i, s.addr(syncCopies+i)))
	}
	for i, member := range members {
		name, peerURL, _ := strings.Cut(member, "=")
		err := s.spawn(name, "--name", name, "--data-dir", filepath.Join(s.dir, name), "--log-level", "error",
			"--listen-client-urls", "http://"+s.addr(i), "--advertise-client-urls", "http://"+s.addr(i),
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", strings.Join(members, ","))
		if err != nil {
			return nil, err
		}
	}
	var clients [syncCopies]*clientv3.Client
	leader := -1
	for i := range clients {
		err := s.until(ctx, func(ctx context.Context) error {
			client, err := clientv3.New(clientv3.Config{Endpoints: []string{s.addr(i)}, Logger: zap.NewNop()})
			if err != nil {
				return err
			}
			s.onClose(func() { client.Close() })
			status, err := client.Status(ctx, s.addr(i))
			if err != nil || status.Leader == 0 {
				return errors.Join(err, errors.New("etcd has no leader"))
			}
			if clients[i] = client; status.Leader == status.Header.MemberId {
				leader = i
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if leader < 0 {
		return nil, errors.New("etcd changed its leader while starting")
	}
	c := &etcdCluster{first: s.processes[leader], client: clients[leader]}
	if s.failover {
		c.client = clients[(leader+1)%syncCopies]
	}
	return c, nil
}

func (c *etcdCluster) put(key string, value []byte, done func(error)) {
	go func() {
		_, err := c.client.Put(c.client.Ctx(), key, string(value))
		done(err)
	}()
}

func (c *etcdCluster) get(_ int, key string, done func([]byte, error)) {
	go func() {
		got, err := c.client.Get(c.client.Ctx(), key)
		if err != nil || len(got.Kvs) == 0 {
			done(nil, err)
			return
		}
		done(got.Kvs[0].Value, nil)
	}()
}

func (c *etcdCluster) probe(follower int, key string, done func([]byte, error)) {
	c.get(follower, key, done)
}

func (c *etcdCluster) fill(ctx context.Context, rows iter.Seq2[string, []byte]) error {
	return putAll(ctx, c, rows)
}

func (c *etcdCluster) leader() *devcluster.Process { return c.first }
