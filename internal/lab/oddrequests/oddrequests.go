// Package oddrequests makes requests that no client of Cascade would send, and has a shard to try them on.
// They pass none of a sender's checks, such as command.Split.
package oddrequests

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/cascade-kv/cascade/internal/lab/forms"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// long makes a collection large, if it has two such members.
var long = strings.Repeat("x", 700)

var numbers = strings.Fields(`0 0 1 1 2 3 -1 -2 5 100 18014398509481984 -18014398509481984 18014398509481983 9223372036854775807 -9223372036854775808`)

var options = strings.Fields(`a b g c streams group count block noack > $ + - * fields nx xx gt lt px pxat ex keepttl persist left right before after
	rank maxlen minid ~ = limit create setid destroy createconsumer delconsumer mkstream entriesread force justid idle time retrycount lastid entriesadded
	maxdeletedid stream groups consumers full min max withscores weights aggregate byscore bylex rev replace get set incrby overflow sat u8 i64 bit byte
	and not xor samples match @1 fnx fxx ifeq`)

// choices are for the words in capitals of a form.
var choices = map[string][]string{
	"NAME":    {"", "a", "b", "g", "c", "1" + long, "2" + long},
	"VALUE":   {"", "a", "b", "1", "1" + long, "2" + long, "0-0 0-0 0", "1-1 -1 -5 -5 0-0", "5-5 1 9 9 1-1", "7 7 c", "*2\r\n$1\r\na\r\n$1\r\nb\r\n"},
	"COUNT":   numbers,
	"SCORE":   {"1", "2", "-inf", "+inf", "0", "(1", "nan"},
	"FLOAT":   {"1", "1e308", "-1e4900"},
	"ID":      {"0", "1-1", "2-0", "9-0", "5-*", "-", "+", "$", "18446744073709551615-18446744073709551615"},
	"END":     {"-", "+", "[a", "(b"},
	"PATTERN": {"*", "[a", "\\"},
	"MEMBER":  {"state", "entry 1-1", "entry 9-0", "group g", "group c", "consumer 1:g c", "pending 1:g 1-1", "pending 1:g 9-0"},
	"SCRIPT":  {"return redis.call(unpack(ARGV))", "return redis.pcall('lrange', KEYS[1], 0, -1)", "return {redis.call('keys', '*')}"},
}

var placeholders = strings.Fields("NAME VALUE COUNT COUNT SCORE ID MEMBER")

// Source draws requests.
type Source struct{ *rand.Rand }

// NewSource returns one that repeats from a seed.
func NewSource(seed uint64) Source { return Source{rand.New(rand.NewPCG(seed, 0))} }

func pick[T any](s Source, among ...T) T { return among[s.IntN(len(among))] }

func (s Source) rarely() bool { return s.IntN(8) == 0 }

// key mostly suits a command. A capital letter names a large collection.
func (s Source) key(name string) string {
	if s.rarely() {
		return pick(s, "k", "h", "H", "s", "S", "z", "Z", "l", "L", "x", "X", "absent", "", string(shard.Database(1).Prefix()))
	}
	return pick(s, forms.InitialOf(name), strings.ToUpper(forms.InitialOf(name)))
}

func (s Source) word() []byte {
	if s.IntN(2) == 0 {
		return []byte(pick(s, options...))
	}
	return []byte(pick(s, choices[pick(s, placeholders...)]...))
}

// call starts from a well-formed one.
func (s Source) call(c *command.Command) command.Call {
	form, _ := forms.Of(c.Name)
	form = strings.Replace(strings.Replace(form, "state", "MEMBER", 1), "KEY [ ID ]", "KEY [ "+pick(s, "ID", "MEMBER")+" ]", 1)
	words := forms.Spell(c.Name, forms.Choose(form, func(placeholder string) string {
		switch placeholder {
		case "KEY", "TARGET":
			return s.key(c.Name)
		case "STRING":
			return pick(s, "k", "k", s.key(pick(s, "h", "s", "z", "l", "x")))
		}
		return pick(s, choices[placeholder]...)
	}), pick(s, 1, 1, 2, 3))
	call, bad := command.Parse(words)
	if bad != nil {
		return command.Call{Command: c, Keys: [][]byte{[]byte(s.key(c.Name))}, Arguments: words[1:]}
	}
	call.Keys, call.Arguments = slices.Clone(call.Keys), slices.Clone(call.Arguments)
	return call
}

// bend changes a few of a call's keys and arguments.
func (s Source) bend(call *command.Call) {
	for range pick(s, 0, 0, 0, 1, 1, 2, 4) {
		at := s.IntN(len(call.Arguments) + 1)
		switch s.IntN(6) {
		case 0:
			call.Keys = append(call.Keys, []byte(s.key(call.Name)))
		case 1:
			call.Keys = call.Keys[:max(len(call.Keys)-1, 1)]
		case 2:
			call.Arguments = slices.Insert(call.Arguments, at, s.word())
		case 3:
			call.Arguments = slices.Delete(call.Arguments, at, min(at+pick(s, 1, 9), len(call.Arguments)))
		default:
			call.Arguments = slices.Replace(call.Arguments, at, min(at+1, len(call.Arguments)), s.word())
		}
	}
}

func (s Source) command() (command.Call, shard.Command) {
	call := s.call(&command.Commands[s.IntN(len(command.Commands))])
	s.bend(&call)
	encoded := call.Append(nil, pick(s, shard.RESP2, shard.RESP3))
	if s.IntN(50) == 0 {
		encoded[s.IntN(len(encoded))] = byte(s.Uint32())
	}
	return call, encoded
}

// plainOp has any fields, whether or not they go together.
func (s Source) plainOp() shard.Op {
	number, _ := strconv.ParseInt(pick(s, numbers...), 10, 64)
	return shard.Op{
		Kind: shard.OpKind(s.IntN(int(shard.OpTryIncrement) + 2)), Key: []byte(s.key(pick(s, "h", "s", "z", "l", "x"))), Value: s.word(),
		Number: number, Expiry: shard.Expiry(s.IntN(int(shard.ExpiryAt) + 1)), If: pick(s, shard.Always, shard.Condition(s.IntN(int(shard.IfStillAbsent)+1))),
		Version: pick[shard.Position](s, 0, 1, math.MaxInt64), Optional: !s.rarely(),
	}
}

// Frame returns a request for shard 0, as it travels.
func (s Source) Frame() []byte {
	call, encoded := s.command()
	if call.Has(command.Reads) != s.rarely() {
		return (&wire.Request{Verb: wire.Get, MaxAge: shard.MaxAge, Keys: call.Keys, Queries: []shard.Command{encoded}}).Append(nil)
	}
	req := wire.Request{Verb: wire.Change}
	for range pick(s, 1, 1, 2, 3) {
		op := shard.Op{Kind: shard.OpCommand, Key: call.Keys[0], Value: encoded, Optional: !s.rarely()}
		if s.rarely() {
			op = s.plainOp()
		}
		req.Write.Ops = append(req.Write.Ops, op)
		call, encoded = s.command()
	}
	return req.Append(nil)
}

// Receive does with a frame what a node does before it evaluates the request. It reports false if that is refused.
func Receive(frame []byte) (_ *wire.Request, accepted bool) {
	req := new(wire.Request)
	_, err := req.Decode(frame)
	return req, err == nil && req.Check(1) == nil
}
