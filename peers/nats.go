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
	"strconv"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
)

const (
	bucket       = "b"
	bucketStream = "KV_" + bucket
	keySubject   = "$KV." + bucket + "."
	mirrorStream = "M"
	hubDomain    = "hub"

	// Offsets from the base port. Clients' ports come first.
	routePorts = 100
	leafPorts  = 110
)

// natsCluster is an R3 key-value bucket, and leaf servers with a mirror each.
type natsCluster struct {
	first   *devcluster.Process
	entry   int // The server that writers connect to.
	writer  *natsConn
	direct  string // The prefix of a direct get's subject.
	readers []*natsConn
	probers []*natsConn
}

func startNATS(ctx context.Context, s *site) (cluster, error) {
	for i := range syncCopies {
		err := spawnNATS(s, i, fmt.Sprintf("domain: %s, sync_interval: always", hubDomain), fmt.Sprintf(
			"cluster {name: hub, listen: %q, routes: [\"nats://%s\", \"nats://%s\"]}\nleafnodes {listen: %q, compression: off}",
			s.addr(routePorts+i), s.addr(routePorts+(i+1)%syncCopies), s.addr(routePorts+(i+2)%syncCopies), s.addr(leafPorts+i)))
		if err != nil {
			return nil, err
		}
	}
	leader, err := createBucket(ctx, s)
	if err != nil {
		return nil, err
	}
	c := &natsCluster{first: s.processes[leader], direct: "$JS.API.DIRECT.GET." + bucketStream + "." + keySubject}
	c.entry = leader
	if s.failover {
		c.entry = (leader + 1) % syncCopies
	}
	if c.writer, err = dialNATS(ctx, s, c.entry, s.coalesce); err != nil {
		return nil, err
	}
	if s.followers == 0 {
		c.readers, c.probers = []*natsConn{c.writer}, []*natsConn{c.writer}
		return c, nil
	}
	return c, c.addMirrors(ctx, s, leader)
}

func spawnNATS(s *site, i int, jetStream, more string) error {
	name := strconv.Itoa(i)
	path := filepath.Join(s.dir, name+".conf")
	text := fmt.Sprintf("server_name: %q\nlisten: %q\njetstream {store_dir: %q, %s}\n%s\n", name, s.addr(i), filepath.Join(s.dir, name), jetStream, more)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		return err
	}
	return s.spawn("nats"+name, "-c", path)
}

// createBucket returns the bucket's leader, once both replicas follow it.
func createBucket(ctx context.Context, s *site) (leader int, err error) {
	admin, err := dialNATS(ctx, s, 0, 0)
	if err != nil {
		return 0, err
	}
	err = s.until(ctx, func(ctx context.Context) error {
		if _, err := admin.js.CreateKeyValue(ctx, jetstream.KeyValueConfig{Bucket: bucket, Replicas: syncCopies}); err != nil {
			return err
		}
		stream, err := admin.js.Stream(ctx, bucketStream)
		if err != nil {
			return err
		}
		group := stream.CachedInfo().Cluster
		if group == nil || len(group.Replicas) != syncCopies-1 || !group.Replicas[0].Current || !group.Replicas[1].Current {
			return errors.New("the bucket lacks a replica")
		}
		leader, err = strconv.Atoi(group.Leader)
		return err
	})
	return leader, err
}

// addMirrors attaches every leaf to the bucket's leader, which saves a hop.
func (c *natsCluster) addMirrors(ctx context.Context, s *site, leader int) error {
	c.direct = "$JS.API.DIRECT.GET." + mirrorStream + "." + keySubject
	remote := fmt.Sprintf("leafnodes {remotes: [{url: \"nats://%s\", compression: off}]}", s.addr(leafPorts+leader))
	for i := syncCopies; i < syncCopies+s.followers; i++ {
		if err := spawnNATS(s, i, fmt.Sprint("domain: leaf", i), remote); err != nil {
			return err
		}
	}
	for i := syncCopies; i < syncCopies+s.followers; i++ {
		reader, err := dialNATS(ctx, s, i, s.coalesce)
		if err != nil {
			return err
		}
		prober, err := dialNATS(ctx, s, i, 0)
		if err != nil {
			return err
		}
		c.readers, c.probers = append(c.readers, reader), append(c.probers, prober)
		err = s.until(ctx, func(ctx context.Context) error {
			// A mirror made before the leaf reaches the hub would back off for seconds.
			if _, err := prober.nc.RequestWithContext(ctx, "$JS."+hubDomain+".API.INFO", nil); err != nil {
				return err
			}
			_, err := prober.js.CreateStream(ctx, jetstream.StreamConfig{
				Name: mirrorStream, Storage: jetstream.MemoryStorage, MaxMsgsPerSubject: 1, AllowDirect: true,
				Mirror: &jetstream.StreamSource{Name: bucketStream, Domain: hubDomain},
			})
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *natsCluster) put(key string, value []byte, done func(error)) {
	c.writer.request(keySubject+key, value, func(ack []byte, err error) {
		if err == nil && (bytes.Contains(ack, []byte(`"error"`)) || !bytes.Contains(ack, []byte(`"seq"`))) {
			err = refusal(ack)
		}
		done(err)
	})
}

func (c *natsCluster) get(follower int, key string, done func([]byte, error)) {
	c.readers[follower].request(c.direct+key, nil, done)
}

func (c *natsCluster) probe(follower int, key string, done func([]byte, error)) {
	c.probers[follower].request(c.direct+key, nil, done)
}

func (c *natsCluster) fill(ctx context.Context, rows iter.Seq2[string, []byte]) error {
	return putAll(ctx, c, rows)
}

func (c *natsCluster) leader() *devcluster.Process { return c.first }

// natsConn sends the requests of the key-value API without a goroutine for each.
type natsConn struct {
	nc    *nats.Conn
	js    jetstream.JetStream
	inbox string

	mu      sync.Mutex
	sent    int
	waiting map[string]func([]byte, error) // By reply subject.
}

type pacedDialer time.Duration

func (gap pacedDialer) Dial(_, addr string) (net.Conn, error) {
	return dialPaced(addr, time.Duration(gap), nil)
}

func dialNATS(ctx context.Context, s *site, server int, gap time.Duration) (*natsConn, error) {
	c := &natsConn{inbox: nats.NewInbox() + ".", waiting: map[string]func([]byte, error){}}
	options := []nats.Option{nats.NoReconnect()}
	if gap > 0 {
		options = append(options, nats.SetCustomDialer(pacedDialer(gap)))
	}
	err := s.until(ctx, func(context.Context) (err error) {
		c.nc, err = nats.Connect(s.addr(server), options...)
		return err
	})
	if err != nil {
		return nil, err
	}
	s.onClose(c.nc.Close)
	if c.js, err = jetstream.New(c.nc); err != nil {
		return nil, err
	}
	_, err = c.nc.Subscribe(c.inbox+"*", c.receive)
	return c, err
}

func (c *natsConn) request(subject string, body []byte, done func([]byte, error)) {
	c.mu.Lock()
	if len(c.waiting) >= maxPipelined {
		c.mu.Unlock()
		done(nil, errBacklog)
		return
	}
	c.sent++
	reply := c.inbox + strconv.Itoa(c.sent)
	c.waiting[reply] = done
	c.mu.Unlock()
	if err := c.nc.PublishRequest(subject, reply, body); err != nil {
		c.finish(reply, nil, err)
	}
}

func (c *natsConn) receive(m *nats.Msg) {
	var err error
	if status := m.Header.Get("Status"); status != "" && status != "404" {
		err = refusal(status + " " + m.Header.Get("Description"))
	}
	c.finish(m.Subject, m.Data, err)
}

func (c *natsConn) finish(reply string, body []byte, err error) {
	c.mu.Lock()
	done := c.waiting[reply]
	delete(c.waiting, reply)
	c.mu.Unlock()
	if done != nil {
		done(body, err)
	}
}
