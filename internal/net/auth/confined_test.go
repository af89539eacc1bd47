package auth_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// The two services' keys share a tag, so that no command fails for their shards.
const ownKey, otherKey, secret = "own:{t}", "other:{t}", "SECRET"

// services is a secure cluster with another service's keys in databases 0 and 2.
type services struct {
	*devcluster.Cluster
	config *tls.Config
}

// confinedToken is the flags of one, and what follows from them.
type confinedToken struct {
	name, flags string
	database    shard.Database
	others      shard.Database // Where otherKey is not its own.
}

var confinedTokens = []confinedToken{
	{"prefix", "--prefix own: --feeds", 0, 0},
	{"database", "--database 1 --channels own: --feeds", 1, 0},
	{"both", "--database 2 --prefix own: --feeds", 2, 2},
}

func startServices(t *testing.T) services {
	c := start(t, devcluster.Options{Secure: true, GatewaysPerRegion: 1})
	s := services{c, stockTLS(t, c.ClientCredentials())}
	tokens := append([]confinedToken{{name: "plain"}, {name: "slow", flags: "--writes-per-second 20"}, {name: "feeds", flags: "--feeds"}}, confinedTokens...)
	for _, token := range tokens {
		must(t, run(t, append([]string{"token", "add", token.name, "--access", "read-write", "--dir", string(c.Master)}, strings.Fields(token.flags)...)...))
	}
	addrs := []string{c.Gateways[0].RESP}
	for _, node := range c.Nodes {
		addrs = append(addrs, node.RESP)
	}
	for _, addr := range addrs {
		eventually(t, "the tokens are known", func() bool { return s.redis(t, addr, "both").Ping(t.Context()).Err() == nil })
	}
	for _, database := range []cascade.Database{0, 2} {
		_, err := dial(t, c, c.ClientCredentials()).In(database).Put(t.Context(), otherKey, []byte(secret))
		must(t, err)
	}
	return s
}

func (s services) redis(t *testing.T, addr, name string) *redis.Conn {
	return dialRedis(t, addr, s.config, authtest.Load(t, s.Master.Client(name)).Token())
}

func (s services) router(t *testing.T, addr, name string) *route.Router {
	router, err := route.Dial(t.Context(), []string{addr}, route.Options{Credentials: authtest.Load(t, s.Master.Client(name))})
	must(t, err)
	t.Cleanup(router.Close)
	return router
}

// checkUntouched expects the other service's keys to be as they were, and their values nowhere else.
func (s services) checkUntouched(t *testing.T) {
	rows, err := exec.CommandContext(t.Context(), devclustertest.Binary(t), "export", "--addr", s.Addr(), "--credentials", s.Master.Client("feeds")).Output()
	must(t, err)
	var others []string
	for row := range strings.Lines(string(rows)) {
		if !strings.Contains(row, `"key":"own:`) && !strings.Contains(row, `"database":1,`) || strings.Contains(row, secret) {
			others = append(others, strings.TrimSpace(row))
		}
	}
	const row = `"key":"` + otherKey + `","value":"` + secret + `"}`
	if slices.Sort(others); !slices.Equal(others, []string{`{"database":2,` + row, "{" + row}) {
		t.Errorf("the other service's rows are %q", others)
	}
}

// callsOn returns a command with otherKey in each place that it has for a key, up to the third.
func callsOn(t *testing.T, c *command.Command) (calls [][]string) {
	if c.Keys == command.StreamKeys {
		options := []string{c.Name, "streams"}
		if c.Has(command.Writes) {
			options = []string{c.Name, "group", "g", "c", "streams"}
		}
		return [][]string{append(options, otherKey, "0"), append(options, ownKey, otherKey, "0", "0"), append(options, otherKey, ownKey, "0", "0")}
	}
	fillers, found := []string{ownKey, "1", "2", "usage", otherKey}, map[[2]int]bool{}
	var extend func(words []string, left int)
	extend = func(words []string, left int) {
		var raw [][]byte
		for _, word := range words {
			raw = append(raw, []byte(word))
		}
		call, bad := c.Split(raw[1:])
		place := [2]int{slices.IndexFunc(call.Keys, func(key []byte) bool { return string(key) == otherKey }), len(call.Keys)}
		strange := slices.ContainsFunc(call.Keys, func(key []byte) bool { return string(key) != otherKey && string(key) != ownKey })
		if bad == nil && place[0] >= 0 && place[1] <= 3 && !strange && !found[place] {
			found[place], calls = true, append(calls, slices.Clone(words))
		}
		for i := 0; left > 0 && i < len(fillers) && (i == 0 || len(words) <= 4); i++ {
			extend(append(words, fillers[i]), left-1)
		}
	}
	extend([]string{c.Name}, max(c.Arity, 1-c.Arity))
	if calls == nil && c.Keys != command.WholeDatabase {
		t.Errorf("the test finds no way to give %s a key", c.Name)
	}
	return calls
}

func anyOf(words ...string) (all []any) {
	for _, word := range words {
		all = append(all, word)
	}
	return all
}

const callInScript = "return redis.call(unpack(ARGV))"

func TestAConfinedTokenReachesNoOtherKey(t *testing.T) {
	s := startServices(t)
	var calls [][]string
	for i := range command.Commands {
		calls = append(calls, callsOn(t, &command.Commands[i])...)
	}
	for _, token := range confinedTokens {
		for _, addr := range []string{s.Nodes[3].RESP, s.Gateways[0].RESP} {
			if token.others == token.database { // In a database of its own, the name is its own too.
				refuseCallsInRedis(t, s.redis(t, addr, token.name), calls)
			}
			tryOtherCommands(t, s, addr, token)
		}
		for _, addr := range []string{s.Nodes[3].Addr, s.Gateways[0].RESP} {
			refuseRequests(t, s.router(t, addr, token.name), token, calls)
			useOwnKeysInGo(t, s, addr, token)
		}
		response, _, err := fetch(t, s.config, http.MethodGet, s.Nodes[0].URL+"/", "Authorization", "Bearer "+authtest.Load(t, s.Master.Client(token.name)).Token())
		if must(t, err); response.StatusCode != http.StatusForbidden {
			t.Errorf("the dashboard answers %s with %s", token.name, response.Status)
		}
		for _, name := range []string{"export", "status", "top"} {
			expect(t, name, run(t, name, "--addr", s.Addr(), "--credentials", s.Master.Client(token.name)), "NOPERM")
		}
	}
	s.checkUntouched(t)
	checkFeedsAndQuota(t, s)
	checkInvalidationChannel(t, s)
	checkFailover(t, s)
}

// checkInvalidationChannel expects a confined token, which may subscribe to it, to get nothing that is published there.
func checkInvalidationChannel(t *testing.T, s services) {
	const shared, own = "__redis__:invalidate", "own:{__redis__:invalidate}" // They are in one shard, so messages keep their order.
	ctx, addr := t.Context(), s.Gateways[0].RESP
	client := redis.NewClient(&redis.Options{Addr: addr, TLSConfig: s.config, Password: authtest.Load(t, s.Master.Client("prefix")).Token()})
	defer client.Close()
	listener := client.Subscribe(ctx)
	defer listener.Close()
	for _, channel := range []string{shared, own} {
		must(t, listener.Subscribe(ctx, channel))
		_, err := listener.Receive(ctx)
		must(t, err)
	}
	for _, channel := range []string{shared, own} {
		must(t, s.redis(t, addr, "plain").Publish(ctx, channel, secret).Err())
	}
	first, err := listener.ReceiveMessage(ctx)
	if must(t, err); first.Channel != own {
		t.Errorf("a confined token got %v", first)
	}
}

// checkFailover expects a confined client to find the new primary, and that to keep a script within the token's keys.
func checkFailover(t *testing.T, s services) {
	ctx := t.Context()
	client, err := cascade.Dial(ctx, strings.Join(s.Addrs(), ","), cascade.Options{Credentials: s.Master.Client("prefix")})
	must(t, err)
	defer client.Close()
	place, err := client.Locate(ctx, client.ShardOf(ownKey))
	must(t, err)
	s.Node(place.Primary).Pause()
	defer s.Node(place.Primary).Resume()
	_, err = client.Put(ctx, ownKey, nil)
	must(t, err)
	written, err := client.Batch(ctx, cascade.CommandOp([]string{"EVAL", callInScript, "1", ownKey, "DEL", otherKey}))
	if !strings.Contains(fmt.Sprintf("%v %s", err, written.Replies), "NOPERM") {
		t.Errorf("a script gave %+v, %v", written, err)
	}
}

func refuseCallsInRedis(t *testing.T, conn *redis.Conn, calls [][]string) {
	ctx := t.Context()
	for _, mode := range []string{"READWRITE", "READONLY"} {
		pipe := conn.Pipeline()
		pipe.Do(ctx, mode)
		var refused []*redis.Cmd
		for _, words := range calls {
			c := command.Named([]byte(words[0]))
			if c == nil || c.Has(command.Internal) {
				continue
			}
			pipe.Get(ctx, ownKey) // So that a run of reads has begun.
			refused = append(refused, pipe.Do(ctx, anyOf(words...)...))
			if !c.RunsScript() {
				refused = append(refused, pipe.Do(ctx, anyOf(append([]string{"EVAL", callInScript, "1", ownKey}, words...)...)...))
			}
			pipe.Do(ctx, "MULTI")
			pipe.Do(ctx, "SET", ownKey, secret)
			refused = append(refused, pipe.Do(ctx, anyOf(words...)...))
			pipe.Do(ctx, "EXEC")
		}
		_, _ = pipe.Exec(ctx)
		for _, cmd := range refused {
			expect(t, fmt.Sprint(cmd.Args()), cmd.Err(), "NOPERM")
		}
	}
}

// tryOtherCommands goes through those that the engine's table lacks.
func tryOtherCommands(t *testing.T, s services, addr string, token confinedToken) {
	ctx, conn := t.Context(), s.redis(t, addr, token.name)
	refused := []string{
		"SELECT 3", "PUBLISH other 1", "SPUBLISH other 1", "SUBSCRIBE own:a other", "SSUBSCRIBE other", "PSUBSCRIBE *", "SCRIPT FLUSH",
		"CS.CHANGES SHARD 0 AFTER 0", "CS.CHANGES DB 3 AFTER 0", "EVAL S 1 own:{t} PUBLISH other:{t} 1", "CLIENT TRACKING ON BCAST",
		"CLIENT TRACKING ON BCAST PREFIX other:{t}", "PSUBSCRIBE other:{t}*", "PUBSUB NUMSUB other", "SUBSCRIBE __keyevent@3__:expired", "PSUBSCRIBE __keyspace@3__:*",
	}
	if token.others == token.database {
		refused = append(refused,
			"CS.GET O", "CS.MGET 2 own:{t} O", "CS.SCAN O", "CS.READ O DO GET O", "CS.WRITE own:{t} DO COPY own:{t} O", "CS.SET O 1", "CS.DEL O",
			"CS.INCRBY O 1", "CS.EXPIRE O EX 1", "CS.BATCH SET own:{t} 1 DEL O", "CS.BATCH CHECK O IFVERSION 1", "FCALL CS.GET 1 O O", "WATCH O",
			"FLUSHDB", "KEYS *", "SCAN 0 MATCH o*", "SCAN 0 MATCH *:{t}", "EVAL S 0 GET O", "EVAL S 0 KEYS *", "EVAL S 0 FLUSHDB", "EVAL_RO S 1 own:{t} GET O",
			"CS.READ own:{t} DO EVAL_RO S 1 own:{t} GET O", "CS.WRITE own:{t} DO EVAL S 1 own:{t} DEL O")
	}
	if token.database == 0 {
		refused = append(refused, "CS.DELTAG t", "CS.BATCH DELTAG t", "CS.SCAN {t}")
	}
	for _, line := range refused {
		words := strings.Fields(line)
		for i, word := range words {
			if meaning, short := map[string]string{"O": otherKey, "S": callInScript}[word]; short {
				words[i] = meaning
			}
		}
		expect(t, token.name+": "+line, conn.Do(ctx, anyOf(words...)...).Err(), "NOPERM")
	}

	// No command at all shows the other's value, whatever it takes its words for.
	names, err := conn.CommandList(ctx, nil).Result()
	must(t, err)
	for _, name := range names {
		if command.Named([]byte(name)) != nil || token.database == 1 {
			continue
		}
		fresh := s.redis(t, addr, token.name)
		for _, words := range [][]string{{otherKey}, {"1", otherKey}, {otherKey, "1"}, {otherKey, otherKey, "1"}} {
			if reply := fresh.Do(ctx, anyOf(append([]string{name}, words...)...)...); strings.Contains(reply.String(), secret) {
				t.Errorf("%s got %v", token.name, reply)
			}
		}
	}

	must(t, conn.Set(ctx, ownKey, "mine", 0).Err())
	must(t, conn.Publish(ctx, "own:news", "1").Err())
	if got, err := conn.Eval(ctx, callInScript, []string{ownKey + "2"}, "GET", ownKey).Text(); got != "mine" {
		t.Errorf("%s read %q in a script: %v", token.name, got, err)
	}
	must(t, conn.Eval(ctx, "return #KEYS", nil).Err())
	var keys []string
	for cursor, first := uint64(0), true; first || cursor != 0; first = false {
		page, next, err := conn.Scan(ctx, cursor, "", 10).Result()
		must(t, err)
		keys, cursor = append(keys, page...), next
	}
	if size := conn.DBSize(ctx); !slices.Equal(keys, []string{ownKey}) || size.Val() != 1 {
		t.Errorf("%s scanned %q, and %v", token.name, keys, size)
	}
	feed := anyOf("CS.CHANGES", "DB", fmt.Sprint(token.database), "AFTER", "0")
	if token.database == 0 {
		feed[1], feed[2] = "TAG", "t"
	}
	if changes := conn.Do(ctx, feed...).String(); strings.Contains(changes, secret) || !strings.Contains(changes, "mine") {
		t.Errorf("%s followed %s", token.name, changes)
	}
}

func refuseRequests(t *testing.T, router *route.Router, token confinedToken, calls [][]string) {
	own, _ := token.database.Store([]byte(ownKey))
	other, _ := token.others.Store([]byte(otherKey))
	id := shard.Of(other, 2)
	write := func(op shard.Op) wire.Request {
		return wire.Request{Verb: wire.Change, Write: shard.Write{Ops: []shard.Op{op}}}
	}
	flush := shard.Op{Kind: shard.OpDeleteTag, Key: shard.Tag(other)}
	requests := []wire.Request{
		{Verb: wire.Get, Keys: [][]byte{other}, MaxAge: shard.MaxAge}, {Verb: wire.Trace, Keys: [][]byte{other}, Values: true}, {Verb: wire.Cut, Keys: [][]byte{other}},
		{Verb: wire.Scan, Range: shard.Range{Prefix: other, Limit: 1}}, {Verb: wire.List, Listing: &wire.Listing{Prefix: other}},
		{Verb: wire.List, Listing: &wire.Listing{Pattern: []byte("own:*")}}, {Verb: wire.Follow}, {Verb: wire.Measure}, {Verb: wire.Inspect}, {Verb: wire.Weigh},
		write(flush), write(shard.Message{Channel: shard.KeyIn(id, 2)}.Op()),
	}
	for kind := shard.OpPut; kind <= shard.OpTryIncrement; kind++ {
		if kind != shard.OpDeleteTag {
			requests = append(requests, write(shard.Op{Kind: kind, Key: other}))
		}
	}
	for _, words := range calls {
		var raw [][]byte
		for _, word := range words[1:] {
			raw = append(raw, []byte(word))
		}
		call, _ := commandNamed(words[0]).Split(raw)
		call.Keys = slices.Clone(call.Keys)
		for i, key := range call.Keys {
			if call.Keys[i] = other; string(key) == ownKey && shard.Of(own, 2) == id {
				call.Keys[i] = own
			}
		}
		requests = append(requests, write(call.Op(shard.RESP2)), wire.Request{Verb: wire.Get, Keys: call.Keys, Queries: []shard.Command{call.Append(nil, shard.RESP2)}})
	}
	for _, req := range requests {
		req.Shard = id
		if got := router.Do(t.Context(), &req, route.Plan{}); got.Err == nil || got.Err.Code != wire.NoPerm {
			t.Errorf("%s got %+v for %+v", token.name, got.Err, req)
		}
	}

	// A client cannot give its script a confinement of its own.
	wide := (&shard.Confinement{Database: token.database}).Append([]byte("1\x00"))
	forged := command.Call{Command: commandNamed("eval"), Keys: [][]byte{own}, Arguments: [][]byte{[]byte(callInScript), wide, []byte("GET"), []byte(otherKey)}}
	req := write(forged.Op(shard.RESP2))
	req.Shard = shard.Of(own, 2)
	if got := router.Do(t.Context(), &req, route.Plan{}); got.Err != nil || bytes.Contains(got.Response.Outcome, []byte(secret)) {
		t.Errorf("%s got %q, %v for a script", token.name, got.Response.Outcome, got.Err)
	}
}

func commandNamed(name string) *command.Command {
	return &command.Commands[slices.IndexFunc(command.Commands, func(c command.Command) bool { return c.Name == name })]
}

func useOwnKeysInGo(t *testing.T, s services, addr string, token confinedToken) {
	ctx := t.Context()
	client, err := cascade.Dial(ctx, addr, cascade.Options{Credentials: s.Master.Client(token.name)})
	must(t, err)
	defer client.Close()
	_, err = client.Head(ctx, client.ShardOf(ownKey))
	must(t, err)
	_, err = client.Put(ctx, ownKey, []byte("last"))
	must(t, err)
	if item, err := client.Get(ctx, ownKey); string(item.Value) != "last" {
		t.Errorf("%s read %q, %v", token.name, item.Value, err)
	}
	feed := cascade.Feed{}
	if token.database == 0 {
		feed.Tag = "t"
	}
	for event, err := range client.Watch(ctx, feed) {
		if must(t, err); event.Changes[0].Key != ownKey {
			t.Errorf("%s watched %+v", token.name, event)
		} else if string(event.Changes[0].Value) == "last" {
			break
		}
	}

	// A node knows a listener's channels only by their hashes.
	router, writer := s.router(t, addr, token.name), dial(t, s.Cluster, s.ClientCredentials())
	first, err := writer.Publish(ctx, otherKey, []byte(secret))
	must(t, err)
	_, err = writer.Publish(ctx, ownKey, []byte("open"))
	must(t, err)
	interest := &wire.Interest{Listener: wire.ListenerID(first.Position), Version: 1, Add: []shard.ChannelHash{shard.Channel{Name: otherKey}.Hash(), shard.Channel{Name: ownKey}.Hash()}}
	var heard []byte
	eventually(t, "a message comes", func() bool {
		page := router.Do(ctx, &wire.Request{Verb: wire.Listen, Shard: first.Shard, After: first.Position - 1, MaxAge: shard.MaxAge, Interest: interest}, route.Plan{})
		for _, entry := range page.Response.Entries {
			heard = append(heard, entry.Bytes()...)
		}
		return bytes.Contains(heard, []byte("open"))
	})
	if bytes.Contains(heard, []byte(secret)) {
		t.Errorf("%s heard another's message", token.name)
	}
	_, err = client.Subscribe(ctx, otherKey)
	expect(t, "Subscribe", err, "NOPERM")
}

func checkFeedsAndQuota(t *testing.T, s services) {
	ctx := t.Context()
	for _, addr := range []string{s.Nodes[3].RESP, s.Gateways[0].RESP} {
		plain := s.redis(t, addr, "plain")
		must(t, plain.Get(ctx, otherKey).Err())
		expect(t, "a new token's feed", plain.Do(ctx, "CS.CHANGES", "TAG", "t", "AFTER", 0).Err(), "--feeds")

		// It has saved up 20 writes, and the other 10 wait for half a second.
		pipe, began := s.redis(t, addr, "slow").Pipeline(), time.Now()
		for range 30 {
			pipe.Incr(ctx, addr)
		}
		replies, err := pipe.Exec(ctx)
		if must(t, err); time.Since(began) < 450*time.Millisecond || replies[29].(*redis.IntCmd).Val() != 30 {
			t.Errorf("a pipeline above its quota ended with %v after %v", replies[29], time.Since(began))
		}
	}
	req := wire.Request{Verb: wire.Follow, Shard: shard.Of([]byte(otherKey), 2), Tag: []byte("t")}
	expect(t, "a new token's feed in Go", s.router(t, s.Addr(), "plain").Do(ctx, &req, route.Plan{}).Err, "--feeds")
	expect(t, "a confined gateway", run(t, "gateway", "--addr", s.Addr(), "--listen", "127.0.0.1:0", "--credentials", s.Master.Client("prefix")), "cannot be confined")
	must(t, s.redis(t, s.Nodes[3].RESP, "feeds").Do(ctx, "CS.CHANGES", "SHARD", 0, "AFTER", 0).Err())
}
