package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/respclient"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// In a trial, a RESP3 connection caches one key in some unusual way, and the key then changes. The connection must be told,
// or closed. Unlike the clients of caching.go it cannot ask whether its server still runs, so no fault may freeze that.

// neverTold is how long a trial waits before it takes a late invalidation for a lost one.
const neverTold = 3 * history.DefaultAge

// cacheTrial is the commands of one, in a database of its own. The cached key is always k.
type cacheTrial struct {
	name     string
	settings [][]string
	caching  [][]string // The reply to the last of these has the value.
	behind   [][]string // The rest of that pipeline.
	change   []string   // Another connection sends it, unless it is nil.
}

var (
	getCached, setCached = []string{"GET", "k"}, []string{"SET", "k", "new"}
	multi, exec          = []string{"MULTI"}, []string{"EXEC"}
)

func trackingOn(options ...string) []string {
	return append([]string{"CLIENT", "TRACKING", "ON"}, options...)
}

var cacheTrials = []cacheTrial{
	{"a read between a write and FLUSHDB", [][]string{{"READWRITE"}, trackingOn()},
		[][]string{{"SET", "other", "v"}, getCached}, [][]string{{"FLUSHDB"}}, nil},
	{"a read before a blocked XREAD", [][]string{{"READONLY"}, trackingOn()},
		[][]string{getCached}, [][]string{{"XREAD", "BLOCK", "0", "STREAMS", "quiet", "$"}}, setCached},
	{"a read before a blocked BLPOP", [][]string{{"READONLY"}, trackingOn()},
		[][]string{getCached}, [][]string{{"BLPOP", "quiet", "0"}}, setCached},
	{"a read that opts in within MULTI", [][]string{trackingOn("OPTIN")},
		[][]string{multi, {"CLIENT", "CACHING", "YES"}, getCached, exec}, nil, setCached},
	{"a read after a MULTI that opts out", [][]string{trackingOn("OPTOUT"), multi, {"CLIENT", "CACHING", "NO"}, {"GET", "other"}, exec},
		[][]string{getCached}, nil, setCached},
}

// TryCaches makes each trial at every node and gateway. Hits counts those that met no refusal.
func (r *Recorder) TryCaches(ctx context.Context) CacheRun {
	c := &counters{Recorder: r}
	var servers sync.WaitGroup
	for server := range len(r.nodes) + len(r.options.Gateways) {
		servers.Go(func() {
			for _, trial := range cacheTrials {
				t := c.beginTrial(ctx, history.Node(1+server), "SET", "k", "old")
				t.cache(ctx, trial)
				if trial.change != nil {
					t.do(ctx, t.writer, trial.change)
				}
				t.awaitEnd(trial.name, time.Now())
			}
		})
	}
	servers.Wait()
	return c.run
}

// CacheExpiringKey stores a key with a life through the first gateway, and calls stopWrites. The key is then cached shortly before it ends.
func (r *Recorder) CacheExpiringKey(ctx context.Context, life time.Duration, stopWrites func()) CacheRun {
	c := &counters{Recorder: r}
	t := c.beginTrial(ctx, history.Node(1+len(r.nodes)), "SET", "k", "old", "PX", strconv.FormatInt(life.Milliseconds(), 10))
	deadline := time.Now().Add(life)
	stopWrites()
	Sleep(ctx, time.Until(deadline)-time.Second)
	t.cache(ctx, cacheTrial{settings: [][]string{{"READONLY"}, trackingOn()}, caching: [][]string{getCached}})
	t.awaitEnd("a read of a key that expires while no write commits", deadline)
	return c.run
}

// trialRun is two connections to one server. After a refusal or a broken connection it is void, and does nothing more.
type trialRun struct {
	*counters
	writer, reader *respDriver
	void           bool
}

func (c *counters) beginTrial(ctx context.Context, server history.Node, store ...string) *trialRun {
	pick := func() history.Node { return server }
	t := &trialRun{counters: c, writer: &respDriver{Recorder: c.Recorder, pick: pick}, reader: &respDriver{Recorder: c.Recorder, pick: pick}}
	own := []string{"SELECT", strconv.Itoa(pointerDatabase + int(server))}
	t.do(ctx, t.writer, own, store)
	t.do(ctx, t.reader, own)
	return t
}

func (t *trialRun) do(ctx context.Context, d *respDriver, commands ...[]string) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	t.void = t.void || answers(ctx, d, commands...) == nil
}

// cache returns once the reader has the value.
func (t *trialRun) cache(ctx context.Context, trial cacheTrial) {
	if t.void {
		return
	}
	conn := t.reader.conn
	conn.in.AcceptRESP3()
	t.do(ctx, t.reader, append([][]string{{"HELLO", "3"}}, trial.settings...)...)
	if t.void {
		return
	}
	var text []byte
	for _, command := range slices.Concat(trial.caching, trial.behind) {
		text = respclient.AppendCommand(text, command...)
	}
	_ = conn.conn.SetDeadline(time.Now().Add(patience))
	_, err := conn.conn.Write(text)
	for left := len(trial.caching); left > 0 && err == nil; {
		var r reply
		r, err = conn.read(0)
		err = cmp.Or(err, r.err())
		if r.kind != byte(respclient.Push) {
			left--
		}
	}
	t.void = err != nil
}

// awaitEnd judges how long the reader keeps a key that has changed at some time.
func (t *trialRun) awaitEnd(name string, changedAt time.Time) {
	defer t.writer.disconnect()
	defer t.reader.disconnect()
	if t.void {
		return
	}
	conn := t.reader.conn
	_ = conn.conn.SetDeadline(changedAt.Add(neverTold))
	r, err := conn.read(0)
	for err == nil && !r.invalidates("k") {
		if r.err() != nil { // The change may have been refused.
			return
		}
		r, err = conn.read(0)
	}
	age := time.Since(changedAt)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.run.Hits, t.run.Stalest = t.run.Hits+1, max(t.run.Stalest, age)
	problem := fmt.Errorf("at server %d, %s stayed cached for %v", t.reader.node, name, age.Round(time.Millisecond))
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		t.run.Wrong = cmp.Or(t.run.Wrong, problem)
	case age > history.DefaultAge+cacheSlack:
		t.run.Late = cmp.Or(t.run.Late, problem)
	}
}

// invalidates reports that r tells a RESP3 client to drop a key, or all.
func (r reply) invalidates(key string) bool {
	if r.kind != byte(respclient.Push) || len(r.list) != 2 {
		return false
	}
	keys := r.list[1].list
	return len(keys) == 0 || slices.ContainsFunc(keys, func(k reply) bool { return string(k.text) == key })
}
