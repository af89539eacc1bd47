package auth_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// arbitrary draws requests that no client's checks have seen, from words that name its own and another service's things.
type arbitrary struct {
	*rand.Rand
	words [][]byte
}

func newArbitrary(token confinedToken, seed uint64) arbitrary {
	own, _ := token.database.Store([]byte(ownKey))
	other, _ := token.others.Store([]byte(otherKey))
	words := [][]byte{own, own, own, own, other, shard.Tag(other), []byte(otherKey), []byte(callInScript)}
	for _, word := range []string{"", "{t}", "*", "0", "1", "-1", "get", "del", "streams"} {
		words = append(words, []byte(word))
	}
	return arbitrary{rand.New(rand.NewPCG(seed, 0)), words}
}

func (a arbitrary) word() []byte { return a.words[a.IntN(len(a.words))] }

func (a arbitrary) flag() bool { return a.IntN(2) == 0 }

// rarely returns a number below n, which is mostly zero.
func (a arbitrary) rarely(n int) int { return a.IntN(n) * (a.IntN(4) / 3) }

func (a arbitrary) some(most int) (words [][]byte) {
	for range a.IntN(most + 1) {
		words = append(words, a.word())
	}
	return words
}

func (a arbitrary) command() shard.Command {
	name := command.Commands[a.IntN(len(command.Commands))].Name
	return shard.AppendCommand(nil, shard.RESP2, a.some(a.rarely(3)), name, a.some(4))
}

func (a arbitrary) op() shard.Op {
	op := shard.Op{
		Kind: shard.OpKind(a.IntN(int(shard.OpTryIncrement) + 3)), Key: a.word(), Value: a.word(), Number: int64(a.rarely(4)),
		Expiry: shard.Expiry(a.rarely(4)), If: shard.Condition(a.rarely(12)), Version: shard.Position(a.rarely(4)), Optional: a.flag(),
	}
	if a.flag() {
		op.Kind, op.Value = shard.OpCommand, a.command()
	}
	return op
}

// request fills every field. Its verb decides which are sent.
func (a arbitrary) request(verb wire.Verb) wire.Request {
	key := a.word()
	req := wire.Request{
		Verb: verb, Shard: shard.Of(key, 2), MaxAge: shard.MaxAge, Keys: append([][]byte{key}, a.some(a.rarely(3))...), Tag: a.word(), Values: a.flag(),
		Range:      shard.Range{Prefix: key, From: a.word(), Limit: 10, Reverse: a.flag()},
		Listing:    &wire.Listing{Prefix: key, From: a.word(), Pattern: a.word(), Types: wire.AllTypes, Limit: 10},
		Interest:   &wire.Interest{Listener: 1 + wire.ListenerID(a.Uint32()), Version: 1, Add: []shard.ChannelHash{shard.HashOf(key)}, Prefixes: a.some(1)},
		Write:      shard.Write{ID: shard.NameRequest(fmt.Append(nil, a.Uint64())), Repeat: a.flag(), Ops: []shard.Op{a.op()}},
		Generation: shard.Generation(a.rarely(3)),
	}
	req.Write.Ops[0].Key = key
	for range a.rarely(3) {
		req.Write.Ops = append(req.Write.Ops, a.op())
	}
	if verb == wire.Get && a.flag() {
		req.Queries = []shard.Command{a.command()}
	}
	return req
}

// everyVerb returns those that a server can decode, so a new one is tried without being named here.
func (a arbitrary) everyVerb() (verbs []wire.Verb) {
	for number := range 256 {
		req, decoded := a.request(wire.Verb(number)), new(wire.Request)
		req.Call = 1
		if rest, err := decoded.Decode(req.Append(nil)); err == nil && len(rest) == 0 && decoded.Verb == req.Verb && req.Verb != wire.Withdraw { // That one has no answer.
			verbs = append(verbs, req.Verb)
		}
	}
	return verbs
}

func TestNoRequestOfARestrictedTokenReachesAnothersKeys(t *testing.T) {
	s := startServices(t)
	for i, token := range append([]confinedToken{{name: "read-only"}}, confinedTokens...) {
		for j, addr := range []string{s.Nodes[0].Addr, s.Gateways[0].RESP} {
			sendArbitrary(t, s, addr, token, newArbitrary(token, uint64(2*i+j)))
		}
	}
	s.checkUntouched(t)
	must(t, s.Crashes())
}

func sendArbitrary(t *testing.T, s services, addr string, token confinedToken, draw arbitrary) {
	conn, _, err := link.DialClient(t.Context(), addr, link.ClientOptions{Credentials: authtest.Load(t, s.Master.Client(token.name))})
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	open := map[wire.CallID]bool{}
	for _, verb := range draw.everyVerb() {
		count := 20
		if verb == wire.Get || verb == wire.Change { // These carry every command.
			count = 1000
		}
		for range count {
			req := draw.request(verb)
			req.Call = wire.CallID(len(open) + 1)
			if _, err := new(wire.Request).Decode(req.Append(nil)); err == nil { // Otherwise the server would hang up.
				open[req.Call] = true
				must(t, conn.Send(req.Append(nil)))
			}
		}
	}
	codes := map[wire.Code]int{}
	for len(open) > 0 {
		frame, err := conn.ReadFrame()
		must(t, err)
		if token.flags != "" && bytes.Contains(frame, []byte(secret)) {
			t.Errorf("%s was shown another service's value at %s", token.name, addr)
		}
		for len(frame) > 0 {
			var answer wire.Response
			frame, err = answer.Decode(frame)
			if must(t, err); open[answer.Call] {
				delete(open, answer.Call)
				codes[answer.Code]++
			}
		}
	}
	if t.Logf("%s at %s: %v", token.name, addr, codes); codes[wire.OK] == 0 || codes[wire.NoPerm] == 0 {
		t.Errorf("want some requests of %s served, and some denied", token.name)
	}
}
