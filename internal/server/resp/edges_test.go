//go:build !race

package resp

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

// edgeForms has the arguments of each command that a server does more with than pass it on. Package command draws the others.
// A word in capitals is drawn from edgeWords, the words between brackets are repeated, and a bar parts two forms.
var edgeForms = map[string]string{
	"quit reset readonly readwrite role asking multi exec discard unwatch dbsize cs.homes time flushdb": "",
	"get strlen type ttl pttl expiretime pexpiretime getdel incr decr persist":                          "KEY",
	"mget exists del unlink touch watch cs.token":                                                       "[ KEY ]",
	"subscribe ssubscribe psubscribe unsubscribe sunsubscribe punsubscribe":                             "[ KEY ]",

	"expire pexpire expireat pexpireat incrby decrby cs.incrby": "KEY COUNT",
	"setnx getset publish spublish":                             "KEY VALUE",
	"ping echo auth":                                            "VALUE",

	"eval eval_ro":       "return(1) 1 KEY [ VALUE ] | VALUE COUNT [ KEY ] | return(1) 0",
	"evalsha evalsha_ro": "VALUE COUNT [ KEY ]",
	"script":             "load VALUE | exists [ VALUE ] | flush",
	"pubsub":             "numsub [ KEY ] | VALUE",
	"keys":               "PATTERN",
	"wait":               "COUNT COUNT",
	"waitaof":            "1 1 COUNT",
	"set":                "KEY VALUE | KEY VALUE get px COUNT | KEY VALUE [ nx ]",
	"setex psetex":       "KEY COUNT VALUE",
	"getex":              "KEY exat COUNT | KEY persist",
	"mset":               "[ KEY VALUE ]",
	"scan":               "0 match PATTERN count COUNT | COUNT | 0 [ match PATTERN ]",
	"cs.get":             "KEY maxage COUNT | KEY after COUNT",
	"cs.mget":            "REPEATS [ KEY ]",
	"cs.scan":            "TAG limit COUNT | TAG from KEY rev",
	"cs.changes":         "tag TAG after COUNT | shard COUNT after 0",
	"cs.set":             "KEY VALUE ex COUNT | KEY VALUE ifversion COUNT id VALUE",
	"cs.del":             "KEY | KEY id VALUE",
	"cs.expire":          "KEY pxat COUNT",
	"cs.deltag":          "TAG",
	"cs.batch":           "[ set KEY VALUE ] | [ incrby KEY COUNT ] | [ deltag TAG ] | [ check KEY ifversion COUNT ]",
	"fcall":              "cs.set 1 {t}1 {t}1 VALUE | VALUE COUNT [ KEY ]",
	"cs.read":            "{t}h do hmget {t}h [ KEY ]",
	"cs.write":           "{t}h do hset {t}h [ KEY VALUE ]",
	"cs.resume":          "VALUE",
	"cs.tag":             "VALUE VALUE",
	"cs.order":           "VALUE | shard",
	"hello":              "COUNT | 3 [ setname VALUE ] | 3 [ auth VALUE VALUE ]",
	"select":             "COUNT | 0",
	"client":             "setname VALUE | setinfo lib-name VALUE | list id [ COUNT ] | kill [ addr VALUE ] | tracking on bcast [ prefix KEY ] | VALUE",
	"config":             "get [ PATTERN ] | set VALUE COUNT",
	"info":               "[ VALUE ] | [ all ]",
	"slowlog":            "get COUNT | VALUE",
	"command":            "info [ VALUE ] | info [ cs.batch ]",
	"cluster":            "keyslot VALUE | VALUE",
}

// neverServed has the commands that only get errors from edgeCluster's server, or for these words.
var neverServed = []string{"pubsub", "exec", "discard", "cluster", "cs.tag", "cs.resume", "evalsha", "evalsha_ro", "keys", "flushdb"}

// edgeWords has the words at and around the limits. A # stands for the repetition.
var edgeWords = map[string][]string{
	"KEY":     {"", "#", "{t}#", "{t}large#", "large#", "{t}large0", "{t}#" + strings.Repeat("x", shard.MaxKeyBytes-6), strings.Repeat("x", shard.MaxKeyBytes+1)},
	"TAG":     {"{t}", "{#}", "{" + strings.Repeat("x", shard.MaxKeyBytes-2) + "}"},
	"VALUE":   {"", "1", strings.Repeat("v", 4000), strings.Repeat("v", shard.MaxValueBytes), strings.Repeat("v", shard.MaxValueBytes+1)},
	"COUNT":   {"0", "1", "-1", "5000", "10001", "4611686018427387903", "9223372036854775807", "-9223372036854775808"},
	"PATTERN": {"*", "{t}*", strings.Repeat("*a", 500), "*[" + strings.Repeat("y", shard.MaxValueBytes-3) + "]"},
}

// drawCommand returns the words of a command that is at most a little too large.
func drawCommand(random *rand.Rand, name, forms string) []string {
	pick := func(from []string) string { return from[random.IntN(len(from))] }
	drawn, size := strings.Fields(name+" "+pick(strings.Split(forms, "|"))), 0
	for i, word := range drawn {
		if all := edgeWords[word]; all != nil {
			drawn[i] = pick(all)
		}
		size += len(drawn[i])
	}
	counts := []int{1, 3, shard.MaxBatchKeys, shard.MaxBatchKeys + 1, maxArgs - 2}
	repeats := min(counts[random.IntN(len(counts))], shard.MaxBatchBytes/size+1)
	var words []string
	add := func(some []string, repetition int) {
		for _, word := range some {
			words = append(words, strings.Replace(strings.Replace(word, "#", fmt.Sprint(repetition), 1), "REPEATS", fmt.Sprint(repeats), 1))
		}
	}
	from := slices.Index(drawn, "[")
	if from < 0 {
		add(drawn, 0)
		return words
	}
	add(drawn[:from], 0)
	for i := range repeats {
		add(drawn[from+1:len(drawn)-1], i)
	}
	return words
}

// edgeCluster counts requests. It has gigabytes of values that share their bytes, and keeps no write.
type edgeCluster struct {
	*fakeCluster
	requests atomic.Int64
}

func newEdgeCluster() *edgeCluster {
	e, large := &edgeCluster{fakeCluster: newFake()}, make([]byte, shard.MaxValueBytes)
	for i := range shard.MaxBatchKeys {
		for _, prefix := range []string{"large", "{t}large"} {
			e.rows[fmt.Sprint(prefix, i)] = shard.Row{Value: large, Version: 1}
		}
	}
	for id := range e.logs {
		e.logs[id] = []shard.Entry{shard.Draft{}.After(shard.Point{})}
	}
	return e
}

func (e *edgeCluster) TryRead(req *wire.Request, at shard.Instant, out *wire.Response, arena *state.Arena) bool {
	e.requests.Add(1)
	served := e.fakeCluster.TryRead(req, at, out, arena)
	if req.Verb == wire.Scan {
		out.Rows = out.Rows[:min(len(out.Rows), shard.MaxPageBytes/shard.MaxValueBytes)]
	}
	for i := range req.Queries {
		out.Rows[i].Value = []byte("*0\r\n")
	}
	return served
}

func (e *edgeCluster) Read(ctx context.Context, req *wire.Request, at shard.Instant) *wire.Response {
	if in := req.Interest; in != nil && in.Base > 0 && in.Version == in.Base {
		<-ctx.Done()
	}
	out := new(wire.Response)
	e.TryRead(req, at, out, nil)
	return out
}

func (e *edgeCluster) Do(ctx context.Context, req *wire.Request, plan route.Plan) route.Result {
	scratch := newFake()
	for _, op := range req.Write.Ops {
		scratch.rows[string(op.Key)] = e.rows[string(op.Key)]
	}
	r := scratch.Do(ctx, req, plan) // It checks the request against the limits.
	if !req.IsRead() {
		e.requests.Add(1)
	} else if r.Response = *e.Read(ctx, req, 0); r.Response.Code != wire.OK {
		r.Err = &route.Error{Refusal: r.Response.Refusal}
	}
	return r
}

// mostReplyBytes is a little more than one command may read from all shards.
const mostReplyBytes = 17 << 20

// within fails commands that make more requests than their words explain, get a longer reply than any limit allows,
// or allocate, garbage included, far more than their own size and their reply's. It reports whether they got no error.
func (e *edgeCluster) within(t *testing.T, gateway bool, replies *bytes.Buffer, commands ...[]string) bool {
	t.Helper()
	const fixed, perByte, perWord, requestsPerWord = 16 << 20, 24, 4 << 10, 4
	var input []byte
	words := 0
	for _, command := range append(commands, []string{"quit"}) {
		input, words = append(input, encode(command...)...), words+len(command)
	}
	server, addr := e.serve(t, Options{Local: e, Router: e, Gateway: gateway, Timeout: time.Minute, Level: func() shard.Level { return shard.NewestLevel }})
	defer server.Close()
	c, sent := dial(t, addr), make(chan error, 1)
	defer c.Close()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	e.requests.Store(0)
	replies.Reset()
	go func() {
		_, err := c.Write(input)
		sent <- err
	}()
	_, err := replies.ReadFrom(io.LimitReader(c, mostReplyBytes))
	noError(t, err)
	runtime.ReadMemStats(&after)
	command := commands[len(commands)/2]
	what := fmt.Sprintf("%.20q (%d commands, %d words, gateway %v)", command[:min(len(command), 6)], len(commands), words, gateway)
	streams := len(commands) > 1 && replies.Len() == mostReplyBytes // A transaction reads a value once, and may send it many times.
	if !streams && !bytes.HasSuffix(replies.Bytes(), []byte("+OK\r\n")) {
		t.Fatalf("the replies to %s have not ended after %d bytes", what, replies.Len())
	}
	noError(t, <-sent)
	allocated, allowed := int(after.TotalAlloc-before.TotalAlloc), fixed+perByte*(len(input)+replies.Len())+perWord*words
	if command[0] == "watch" { // It reads the values with their versions, a batch at a time, and keeps none.
		allowed += len(command) * shard.MaxValueBytes
	}
	if requests := int(e.requests.Load()); allocated > allowed || requests > requestsPerWord*(words+testShards) {
		t.Errorf("%s allocated %d bytes where %d are allowed, and made %d requests", what, allocated, allowed, requests)
	}
	return replies.Bytes()[0] != '-' && !bytes.Contains(replies.Bytes(), []byte("\n-"))
}

// It counts the process's allocations, so it cannot be parallel. The race detector would make it several times slower.
func TestEveryOtherCommandKeepsToItsBudgetAtTheEdgesOfItsLimits(t *testing.T) {
	const draws = 20
	forms := map[string]string{}
	for names, form := range edgeForms {
		for name := range strings.FieldsSeq(names) {
			forms[name] = form
		}
	}
	e, random, replies := newEdgeCluster(), rand.New(rand.NewPCG(1, 1)), bytes.NewBuffer(make([]byte, 0, mostReplyBytes+bytes.MinRead))
	for _, name := range slices.Sorted(maps.Keys(commands)) {
		form, known := forms[name]
		if cmd := commands[name]; cmd.onKeys != nil && !cmd.hasPlan() {
			continue
		} else if !known {
			t.Fatalf("%s needs a form", name)
		}
		served := slices.Contains(neverServed, name)
		for i := range draws {
			command, gateway := drawCommand(random, name, form), i%2 == 0
			served = e.within(t, gateway, replies, command) || served
			if i < draws/4 && commands[name].inMulti == queued {
				copies := min(shard.MaxBatchKeys, shard.MaxBatchBytes/len(encode(command...))+1, maxArgs/len(command)+1)
				e.within(t, gateway, replies, slices.Concat([][]string{{"multi"}}, slices.Repeat([][]string{command}, copies), [][]string{{"exec"}})...)
			}
		}
		if !served {
			t.Errorf("no draw of %s succeeded", name)
		}
	}
}
