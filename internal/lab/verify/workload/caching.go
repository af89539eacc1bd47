package workload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/respclient"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// These clients cache counters with CLIENT TRACKING while others increment them. The counters are no part of the history.
// A client speaks RESP2, and takes its invalidations on a second connection, so it can also ask when its server last spoke.

const (
	cachedKeys = 12
	// A cached key changes so seldom that most looks find it in the cache.
	cacheWritePause, cacheLookPause = 40 * time.Millisecond, 5 * time.Millisecond
	// cacheSlack is for the scheduling of a server's timer and of its sender.
	cacheSlack = 500 * time.Millisecond
	// settleTime is how long a cache may take to catch up once all is well and quiet.
	settleTime = 30 * time.Second
)

// CacheRun is what came of some caching clients.
type CacheRun struct {
	Hits    int
	Stalest time.Duration // The longest that a hit had been outdated.
	Late    error         // That passed the promise.
	Wrong   error         // A cache went back, or stayed outdated for good.
}

// counters is what the clients share.
type counters struct {
	*Recorder
	keys []string

	mu        sync.Mutex
	confirmed [][]increment // Of each key, in order.
	run       CacheRun
}

type increment struct {
	sum int64
	at  time.Time
}

// UseCaches has a client cache some keys of a shard at every node and gateway, until stop is called.
func (r *Recorder) UseCaches(ctx context.Context, shard int, seed uint64) (stop func() CacheRun) {
	c := &counters{Recorder: r, confirmed: make([][]increment, cachedKeys)}
	prefix := r.looseKey(shard)
	for i := range cachedKeys {
		c.keys = append(c.keys, fmt.Sprint(prefix, ":", i))
	}
	writing, stopWriting := context.WithCancel(ctx)
	var writer, readers sync.WaitGroup
	writer.Go(func() { c.keepIncrementing(ctx, writing, rand.New(rand.NewPCG(seed, 0))) })
	settled := make(chan struct{})
	for server := range len(r.nodes) + len(r.options.Gateways) {
		reader := &cachingClient{counters: c, Rand: rand.New(rand.NewPCG(seed, uint64(1+server))), server: history.Node(1 + server)}
		if reader.IntN(3) == 0 {
			reader.options = []string{"BCAST", "PREFIX", prefix}
		}
		readers.Go(func() { reader.keepLooking(ctx, settled) })
	}
	return func() CacheRun {
		stopWriting()
		writer.Wait()
		close(settled)
		readers.Wait()
		return c.run
	}
}

func (c *counters) keepIncrementing(ctx, running context.Context, random *rand.Rand) {
	session := c.Client().NewSession()
	for Sleep(running, cacheWritePause) {
		key := random.IntN(cachedKeys)
		if sum, _, err := session.Increment(ctx, c.keys[key], 1, cascade.RequestID(fmt.Sprintf("%x", random.Uint64()))); err == nil {
			c.mu.Lock()
			c.confirmed[key] = append(c.confirmed[key], increment{sum, time.Now()})
			c.mu.Unlock()
		}
	}
}

// judge takes a value that a cache still held at some time, and reports whether it is the newest that was confirmed.
func (c *counters) judge(key int, value int64, at time.Time, server history.Node) (newest bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.run.Hits++
	for _, later := range c.confirmed[key] {
		if later.sum <= value {
			continue
		}
		age := at.Sub(later.at)
		if c.run.Stalest = max(c.run.Stalest, age); age > history.DefaultAge+cacheSlack {
			c.run.Late = cmp.Or(c.run.Late, fmt.Errorf("a client of server %d still had %d, %v after %d was confirmed", server, value, age, later.sum))
		}
		return false
	}
	return true
}

func (c *counters) complain(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.run.Wrong = cmp.Or(c.run.Wrong, err)
}

// cachingClient stays with one server. It drops its cache when that is slow to answer a PING, as stock clients do.
type cachingClient struct {
	*counters
	*rand.Rand
	server  history.Node
	options []string

	data, notices *respDriver
	cache         map[string]int64
	highest       map[string]int64
}

func (c *cachingClient) keepLooking(ctx context.Context, settled <-chan struct{}) {
	pick := func() history.Node { return c.server }
	c.data, c.notices = &respDriver{Recorder: c.Recorder, pick: pick, readOnly: true}, &respDriver{Recorder: c.Recorder, pick: pick}
	defer c.disconnect()
	var giveUpAt time.Time
	for Sleep(ctx, cacheLookPause) {
		select {
		case <-settled:
			giveUpAt = cmp.Or(giveUpAt, time.Now().Add(settleTime))
		default:
		}
		outdated, err := c.look(ctx)
		if err != nil {
			c.disconnect()
		}
		if !giveUpAt.IsZero() && outdated == 0 {
			return
		} else if !giveUpAt.IsZero() && time.Now().After(giveUpAt) {
			c.complain(fmt.Errorf("a client of server %d has %d outdated keys, long after the last write", c.server, outdated))
			return
		}
	}
}

func (c *cachingClient) disconnect() {
	c.data.disconnect()
	c.notices.disconnect()
	c.cache = nil
}

func (c *cachingClient) connect(ctx context.Context) error {
	id, err := c.notices.do(ctx, "CLIENT", "ID")
	if err == nil {
		_, err = c.notices.do(ctx, "SUBSCRIBE", "__redis__:invalidate")
	}
	if err == nil {
		_, err = c.data.do(ctx, append([]string{"CLIENT", "TRACKING", "ON", "REDIRECT", fmt.Sprint(id.number)}, c.options...)...)
	}
	c.cache, c.highest = map[string]int64{}, map[string]int64{}
	return err
}

// look reads one key, takes the invalidations, and judges all that is left in the cache.
func (c *cachingClient) look(ctx context.Context) (outdated int, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if c.cache == nil {
		err = c.connect(ctx)
	}
	if key := c.keys[c.IntN(cachedKeys)]; err == nil {
		err = c.fetch(ctx, key)
	}
	asked := time.Now()
	if err == nil {
		err = c.takeNotices()
	}
	for i, key := range c.keys {
		if value, cached := c.cache[key]; err == nil && cached && !c.judge(i, value, asked, c.server) {
			outdated++
		}
	}
	return outdated, err
}

// fetch keeps the cache after a refusal, as a program would.
func (c *cachingClient) fetch(ctx context.Context, key string) error {
	if _, cached := c.cache[key]; cached {
		return nil
	}
	r, err := c.data.do(ctx, "GET", key)
	if r.kind == '-' {
		return nil
	} else if err != nil {
		return err
	}
	value, _ := strconv.ParseInt(string(r.text), 10, 64)
	if value < c.highest[key] {
		c.complain(fmt.Errorf("a client of server %d read %d after %d", c.server, value, c.highest[key]))
	}
	c.cache[key], c.highest[key] = value, value
	return nil
}

// takeNotices reads up to the answer to a PING.
func (c *cachingClient) takeNotices() error {
	conn := c.notices.conn
	_ = conn.conn.SetDeadline(time.Now().Add(time.Second))
	_, err := conn.conn.Write(respclient.AppendCommand(nil, "PING"))
	for err == nil {
		var r reply
		switch r, err = conn.read(0); {
		case err != nil, r.is("$$"):
			return err
		case len(r.list) != 3:
			c.complain(malformed("an invalidation is %v", r))
			return os.ErrInvalid
		case r.list[2].kind != '*':
			clear(c.cache)
		default:
			for _, key := range r.list[2].list {
				delete(c.cache, string(key.text))
			}
		}
	}
	return err
}
