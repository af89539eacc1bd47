package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"
)

// This file measures a rate limiter: manyWriters Redis connections run one script on one key, each with one call in flight.

// limiterScript is that of rate-limiter-flexible.
const limiterScript = `redis.call('set', KEYS[1], 0, 'EX', ARGV[2], 'NX')
local consumed = redis.call('incrby', KEYS[1], ARGV[1])
local ttl = redis.call('pttl', KEYS[1])
if ttl == -1 then
  redis.call('expire', KEYS[1], ARGV[2])
  ttl = 1000 * ARGV[2]
end
return {consumed, ttl}`

const (
	limiterKey     = "limit:hot"
	limiterSeconds = "86400"
)

// limited is a cluster that runs scripts.
type limited interface {
	// scriptAddr is where a Redis client sends them.
	scriptAddr(s *site) string
	// awaitDurable follows the reply to a write.
	awaitDurable(conn *respConn) error
}

func (c *cascadeCluster) scriptAddr(*site) string    { return c.dev.Gateways[0].RESP }
func (*cascadeCluster) awaitDurable(*respConn) error { return nil }

func (*valkeyCluster) scriptAddr(s *site) string { return s.addr(0) }

func (*valkeyCluster) awaitDurable(conn *respConn) error {
	for {
		if durable, err := awaitAOF(conn); durable || err != nil {
			return err
		}
	}
}

// redisRig is a load of Redis connections.
type redisRig interface {
	start() (looper, error)
	// check follows each run.
	check() error
}

func (l *lab) measureLimiter(ctx context.Context) {
	l.measureOverRedis(ctx, caseLimiter, func(s *site, c limited) redisRig {
		return &limiterRig{limited: c, site: s, seen: map[int]bool{}}
	})
}

// measureOverRedis runs a case that has manyWriters connections to a gateway, or to Valkey's primary.
func (l *lab) measureOverRedis(ctx context.Context, name string, newRig func(*site, limited) redisRig) {
	if !l.wants(name) {
		return
	}
	for _, e := range l.chosen(entrant{System: cascadeName}, entrant{System: valkeyName}) {
		l.with(ctx, e, shape{shards: collectionShards, gateways: 1}, func(s *site, c cluster) error {
			starting, cancel := context.WithTimeout(ctx, catchUpTimeout)
			defer cancel()
			err := catchUp(starting, s, c)
			rig := newRig(s, c.(limited))
			for run := 1; run <= l.Runs && err == nil; run++ {
				var perSecond, cores float64
				if perSecond, cores, err = l.runLoops(ctx, run, manyWriters, s.pids(), rig.start); err == nil {
					err = rig.check()
				}
				if err == nil {
					l.record(result{Case: name, entrant: e, Run: run, Figures: figures{writesPerSecond: perSecond, serverMicros: cores * 1e6 / max(perSecond, 1)}})
				}
			}
			return err
		})
	}
}

type limiterRig struct {
	limited
	site *site

	mu   sync.Mutex
	seen map[int]bool // The counts that calls have returned.
}

func (r *limiterRig) start() (looper, error) {
	conn, err := dialRESP(r.scriptAddr(r.site))
	if err != nil {
		return nil, err
	}
	r.site.onClose(func() { conn.Close() })
	digest, err := conn.do("SCRIPT", "LOAD", limiterScript)
	call := []string{"EVALSHA", string(digest), "1", limiterKey, "1", limiterSeconds}
	return func(*rand.Rand) (int, error) {
		if err := conn.SetDeadline(time.Now().Add(catchUpTimeout)); err != nil {
			return 0, err
		}
		if _, err := conn.do(call...); err != nil {
			return 0, err
		}
		count, first := readReply(conn.replies)
		err := r.note(count)
		_, second := readReply(conn.replies)
		return 1, errors.Join(first, err, second, r.awaitDurable(conn))
	}, err
}

func (r *limiterRig) note(text []byte) error {
	count, err := strconv.Atoi(string(text))
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil || r.seen[count] {
		return fmt.Errorf("the count %q is wrong, or came twice", text)
	}
	r.seen[count] = true
	return nil
}

// check makes sure that the counts have no gap.
func (r *limiterRig) check() error {
	for count := range len(r.seen) {
		if !r.seen[count+1] {
			return fmt.Errorf("no call of %d got the count %d", len(r.seen), count+1)
		}
	}
	return nil
}
