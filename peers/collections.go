package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/respclient"
)

// This file measures profiles, which are hashes, and inboxes, which are capped sorted sets.

const (
	profileFields = 10
	inboxCap      = 100
	// There is a user for this many of --keys. The largest inbox has that many messages.
	keysPerUser      = 500
	collectionShards = 8
	messagesPerFill  = 1000
)

// collector is a cluster that has collections.
type collector interface {
	// apply calls done once the commands, none of whose replies is an array, are durable. They are atomic in Cascade.
	apply(commands [][]string, done func(error))
	// redisFollower returns a follower's Redis address, and its process.
	redisFollower(s *site) (addr string, pid int)
}

func (c *cascadeCluster) apply(commands [][]string, done func(error)) {
	ops := make([]cascade.Op, len(commands))
	for i, command := range commands {
		ops[i] = cascade.CommandOp(command)
	}
	c.writer.BatchAsync(func(_ cascade.Written, err error) { done(err) }, ops...)
}

func (c *cascadeCluster) redisFollower(*site) (string, int) {
	node := c.dev.Node(c.shards[0].Followers[0])
	return node.RESP, node.PID()
}

func (c *valkeyCluster) apply(commands [][]string, done func(error)) {
	c.sets <- set{commands: commands, done: done}
}

func (c *valkeyCluster) redisFollower(s *site) (string, int) {
	return s.addr(syncCopies), s.processes[syncCopies].PID()
}

// user has a profile, and an inbox whose messages are numbered upward.
type user struct {
	profile, inbox, counts string
	capacity               int
	sent, counted          atomic.Int64
}

func newUser(name string, capacity int) *user {
	u := &user{profile: "{" + name + "}:profile", inbox: "{" + name + "}:inbox", counts: "{" + name + "}:counts", capacity: capacity}
	u.sent.Store(int64(capacity))
	return u
}

func messageName(n int64) string { return "message:" + strconv.FormatInt(1e11+n, 10) }

func (u *user) fields() (words []string) {
	for i := range profileFields {
		words = append(words, fmt.Sprint("field", i), fmt.Sprint(i, " of ", u.profile))
	}
	return words
}

func (u *user) newest() (names []string) {
	for i := range int64(fanKeys) {
		names = append(names, messageName(u.sent.Load()-i))
	}
	return names
}

func (u *user) send() [][]string {
	n := u.sent.Add(1)
	return [][]string{{"zadd", u.inbox, strconv.FormatInt(n, 10), messageName(n)}, {"zremrangebyrank", u.inbox, "0", strconv.Itoa(-u.capacity - 1)}}
}

func (u *user) count() [][]string {
	u.counted.Add(1)
	return [][]string{{"hincrby", u.counts, "unread", "1"}}
}

// expectation is a read, and the strings and numbers of its right reply.
type expectation struct{ command, reply []string }

func (u *user) expectProfile() expectation {
	return expectation{[]string{"HGETALL", u.profile}, u.fields()}
}

func (u *user) expectNewest() expectation {
	return expectation{[]string{"ZREVRANGE", u.inbox, "0", strconv.Itoa(fanKeys - 1)}, u.newest()}
}

// check sends reads together, and compares their replies.
func check(conn *respConn, reads ...expectation) error {
	for _, e := range reads {
		conn.queue(e.command...)
	}
	wrong := conn.flush()
	for _, e := range reads {
		rest := e.reply
		for left := int64(1); left > 0; left-- {
			switch reply, err := conn.replies.Next(); {
			case err != nil:
				return err
			case reply.Kind == respclient.Array:
				left += reply.Number
			case len(rest) == 0 || string(reply.Text) != rest[0]:
				wrong = fmt.Errorf("%v has %q, and should be %v", e.command, reply.Text, e.reply)
			default:
				rest = rest[1:]
			}
		}
		if len(rest) > 0 && wrong == nil {
			wrong = fmt.Errorf("%v lacks %v", e.command, rest)
		}
	}
	return wrong
}

// collectionRig is one system with its users.
type collectionRig struct {
	*lab
	collector
	entrant entrant
	site    *site
	users   []*user
	largest *user
}

var (
	collectionReads  = []string{"hgetall", "newest-of-100", "newest-of-largest", "lrange-of-100", "lrange-of-largest", "xrevrange-of-100", "xrevrange-of-largest"}
	collectionWrites = []string{"hincrby-hot", "hincrby-many", "zadd-hot", "zadd-many", "zadd-largest", "lpush-hot", "lpush-many", "lpush-largest", "xadd-hot", "xadd-largest"}
)

func collectionHeadlines() (all []headline) {
	for _, name := range collectionReads {
		all = append(all, headline{caseCollections + " " + name, serverMicros, false})
	}
	for _, name := range collectionWrites {
		all = append(all, headline{caseCollections + " " + name, writesPerSecond, true})
	}
	return all
}

func (l *lab) measureCollections(ctx context.Context) {
	if !l.wants(caseCollections) {
		return
	}
	for _, e := range l.chosen(entrant{System: cascadeName}, entrant{System: valkeyName}) {
		l.with(ctx, e, shape{followers: 1, shards: collectionShards}, func(s *site, c cluster) error {
			rig := collectionRig{lab: l, collector: c.(collector), entrant: e, site: s, largest: newUser("largest", max(l.Keys, inboxCap))}
			for i := range l.Keys/keysPerUser + 1 {
				rig.users = append(rig.users, newUser(fmt.Sprint("u", i), inboxCap))
			}
			return rig.measure(ctx)
		})
	}
}

func (r *collectionRig) measure(ctx context.Context) error {
	hot, largest := r.users[:1], []*user{r.largest}
	steps := map[string]func() (looper, error){
		"hgetall": r.reader(r.users, (*user).expectProfile), "newest-of-100": r.reader(r.users, (*user).expectNewest),
		"newest-of-largest": r.reader(largest, (*user).expectNewest),
		"hincrby-hot":       r.writer(ctx, hot, (*user).count), "hincrby-many": r.writer(ctx, r.users, (*user).count),
		"zadd-hot": r.writer(ctx, hot, (*user).send), "zadd-many": r.writer(ctx, r.users, (*user).send), "zadd-largest": r.writer(ctx, largest, (*user).send),
		"lrange-of-100": r.reader(r.users, (*user).expectRecent), "lrange-of-largest": r.reader(largest, (*user).expectRecent),
		"xrevrange-of-100": r.reader(r.users, (*user).expectEvents), "xrevrange-of-largest": r.reader(largest, (*user).expectEvents),
		"xadd-hot": r.writer(ctx, hot, (*user).record), "xadd-largest": r.writer(ctx, largest, (*user).record),
		"lpush-hot": r.writer(ctx, hot, (*user).push), "lpush-many": r.writer(ctx, r.users, (*user).push), "lpush-largest": r.writer(ctx, largest, (*user).push),
	}
	if err := r.fill(ctx); err != nil {
		return err
	}
	for _, name := range slices.Concat(collectionReads, collectionWrites) {
		loops := manyWriters
		if slices.Contains(collectionReads, name) {
			loops = traffics[0].connections
		}
		for run := 1; run <= r.Runs && r.readings.MatchString(name); run++ {
			if err := r.loop(ctx, name, run, loops, steps[name]); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return r.awaitFollower(ctx)
}

func (r *collectionRig) fill(ctx context.Context) error {
	var filling errgroup.Group
	filling.SetLimit(fillBatches)
	for _, u := range append(slices.Clip(r.users), r.largest) {
		for first := 1; first <= u.capacity; first += messagesPerFill {
			filling.Go(func() error {
				add := []string{"zadd", u.inbox}
				for n := first; n < first+messagesPerFill && n <= u.capacity; n++ {
					add = append(add, strconv.Itoa(n), messageName(int64(n)))
				}
				return r.write(ctx, [][]string{add, append([]string{"hset", u.profile}, u.fields()...)})
			})
		}
		filling.Go(func() error { return r.fillList(ctx, u) })
		filling.Go(func() error { return r.fillStream(ctx, u) })
	}
	if err := filling.Wait(); err != nil {
		return err
	}
	defer rest(ctx, r.site)
	return r.awaitFollower(ctx)
}

func (r *collectionRig) write(ctx context.Context, commands [][]string) error {
	return untilAdmitted(ctx, func() error { return await(ctx, func(done func(error)) { r.apply(commands, done) }) })
}

func (r *collectionRig) dial() (*respConn, error) {
	addr, _ := r.redisFollower(r.site)
	conn, err := dialRESP(addr)
	if err == nil {
		r.site.onClose(func() { conn.Close() })
		_, err = conn.do("READONLY")
	}
	return conn, err
}

// awaitFollower waits until the follower shows exactly what all the writes so far should leave.
func (r *collectionRig) awaitFollower(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	conn, err := r.dial()
	for _, u := range append(slices.Clip(r.users), r.largest) {
		reads := []expectation{u.expectProfile(), u.expectNewest(), {[]string{"ZCARD", u.inbox}, []string{strconv.Itoa(u.capacity)}}}
		reads = append(reads, expectation{[]string{"LLEN", u.recent()}, []string{strconv.Itoa(u.capacity)}})
		if n := u.counted.Load(); n > 0 {
			reads = append(reads, expectation{[]string{"HGET", u.counts, "unread"}, []string{strconv.FormatInt(n, 10)}})
		}
		if err == nil {
			err = r.site.until(ctx, func(context.Context) error { return check(conn, reads...) })
		}
	}
	return err
}

// looper makes some requests, waits for their answers, and returns their number.
type looper func(*rand.Rand) (requests int, _ error)

func (r *collectionRig) reader(users []*user, expect func(*user) expectation) func() (looper, error) {
	ranks, all := newKeyspace(len(users)).ranks, make([]expectation, len(users))
	for i, u := range users {
		all[i] = expect(u)
	}
	return func() (looper, error) {
		conn, err := r.dial()
		batch := make([]expectation, traffics[0].depth)
		return func(rng *rand.Rand) (int, error) {
			for i := range batch {
				batch[i] = all[ranks.Draw(rng)]
			}
			return len(batch), check(conn, batch...)
		}, err
	}
}

func (r *collectionRig) writer(ctx context.Context, users []*user, commands func(*user) [][]string) func() (looper, error) {
	ranks := newKeyspace(len(users)).ranks
	return func() (looper, error) {
		return func(rng *rand.Rand) (int, error) { return 1, r.write(ctx, commands(users[ranks.Draw(rng)])) }, nil
	}
}

// loop makes one run of closed loops. A read's processor time is the follower's, and a write's is that of all servers.
func (r *collectionRig) loop(ctx context.Context, name string, run, loops int, start func() (looper, error)) error {
	pids, rate := r.site.pids(), writesPerSecond
	if _, follower := r.redisFollower(r.site); slices.Contains(collectionReads, name) {
		pids, rate = []int{follower}, readsPerSecond
	}
	perSecond, cores, err := r.runLoops(ctx, run, loops, pids, start)
	if err == nil {
		r.record(result{Case: caseCollections + " " + name, entrant: r.entrant, Run: run, Figures: figures{rate: perSecond, serverMicros: cores * 1e6 / max(perSecond, 1)}})
	}
	return err
}

// runLoops returns the rate of some closed loops, and the cores that some processes have used meanwhile.
func (l *lab) runLoops(ctx context.Context, run, loops int, pids []int, start func() (looper, error)) (perSecond, cores float64, _ error) {
	steps := make([]looper, loops)
	for i := range steps {
		var err error
		if steps[i], err = start(); err != nil {
			return 0, 0, err
		}
	}
	g, w := newLedger(), period{warmUp / 2, warmUp/2 + l.duration(writesDuration)}
	var all errgroup.Group
	var answered atomic.Int64
	for i, step := range steps {
		all.Go(func() (err error) {
			for rng := l.newRand(run, i); err == nil && g.now() < w.to; {
				var n int
				if n, err = step(rng); w.holds(g.now()) {
					answered.Add(int64(n))
				}
			}
			return err
		})
	}
	cores, _ = w.watch(ctx, g, pids...)
	err := all.Wait()
	return float64(answered.Load()) / w.seconds(), cores, err
}
