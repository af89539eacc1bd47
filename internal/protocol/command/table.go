package command

import (
	"bytes"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Command is one of Redis's commands on collections.
type Command struct {
	Name   string
	Arity  int // Words, the name included. Negative means "at least".
	Writes bool
	Keys   Keys
	run    action
}

// action checks everything before its first change.
type action func(*Runner) *wire.Refusal

// Keys says which of a command's words are keys.
type Keys uint8

// The keys come directly after the name.
const (
	OneKey Keys = iota
	TwoKeys
	OnlyKeys
	CountedKeys       // Their number, and then the keys.
	OneAndCountedKeys // A destination, and then the same.
)

const (
	reads  = false
	writes = true
)

// Commands has them all.
var Commands = []Command{
	{"hset", -4, writes, OneKey, setFields("hset", (*reply).count)},
	{"hmset", -4, writes, OneKey, setFields("hmset", func(o *reply, _ int) { o.ok() })},
	{"hsetnx", 4, writes, OneKey, on(shard.TypeHash, setNewField)},
	{"hdel", -3, writes, OneKey, on(shard.TypeHash, removeNamed)},
	{"hincrby", 4, writes, OneKey, incrementField},
	{"hincrbyfloat", 4, writes, OneKey, incrementFieldByFloat},
	{"hget", 3, reads, OneKey, on(shard.TypeHash, getOne)},
	{"hmget", -3, reads, OneKey, on(shard.TypeHash, getMany)},
	{"hgetall", 2, reads, OneKey, on(shard.TypeHash, getFields)},
	{"hkeys", 2, reads, OneKey, on(shard.TypeHash, getParts(func(it item) []byte { return it.name }))},
	{"hvals", 2, reads, OneKey, on(shard.TypeHash, getParts(func(it item) []byte { return it.value }))},
	{"hlen", 2, reads, OneKey, on(shard.TypeHash, getSize)},
	{"hexists", 3, reads, OneKey, on(shard.TypeHash, hasField)},
	{"hstrlen", 3, reads, OneKey, on(shard.TypeHash, measureField)},
	{"hrandfield", -2, reads, OneKey, drawMembers(shard.TypeHash, "withvalues")},
	{"hscan", -3, reads, OneKey, scan(shard.TypeHash)},

	{"sadd", -3, writes, OneKey, on(shard.TypeSet, addToSet)},
	{"srem", -3, writes, OneKey, on(shard.TypeSet, removeNamed)},
	{"spop", -2, writes, OneKey, popFromSet},
	{"smove", 4, writes, TwoKeys, moveMember},
	{"sinterstore", -3, writes, OnlyKeys, storeSets(intersect)},
	{"sunionstore", -3, writes, OnlyKeys, storeSets(unite)},
	{"sdiffstore", -3, writes, OnlyKeys, storeSets(subtract)},
	{"scard", 2, reads, OneKey, on(shard.TypeSet, getSize)},
	{"sismember", 3, reads, OneKey, on(shard.TypeSet, getOne)},
	{"smismember", -3, reads, OneKey, on(shard.TypeSet, getMany)},
	{"smembers", 2, reads, OneKey, on(shard.TypeSet, getSet)},
	{"srandmember", -2, reads, OneKey, drawMembers(shard.TypeSet, "")},
	{"sscan", -3, reads, OneKey, scan(shard.TypeSet)},
	{"sinter", -2, reads, OnlyKeys, combineSets(intersect)},
	{"sunion", -2, reads, OnlyKeys, combineSets(unite)},
	{"sdiff", -2, reads, OnlyKeys, combineSets(subtract)},
	{"sintercard", -3, reads, CountedKeys, countCommon(shard.TypeSet)},

	{"zadd", -4, writes, OneKey, addScored},
	{"zincrby", 4, writes, OneKey, incrementScore},
	{"zrem", -3, writes, OneKey, on(shard.TypeSortedSet, removeNamed)},
	{"zremrangebyrank", 4, writes, OneKey, removeRange(byRank)},
	{"zremrangebyscore", 4, writes, OneKey, removeRange(byScore)},
	{"zremrangebylex", 4, writes, OneKey, removeRange(byLex)},
	{"zpopmin", -2, writes, OneKey, popEnd(forward)},
	{"zpopmax", -2, writes, OneKey, popEnd(backward)},
	{"zmpop", -4, writes, CountedKeys, popFromFirst},
	{"zrangestore", -5, writes, TwoKeys, storeRange},
	{"zinterstore", -4, writes, OneAndCountedKeys, storeSortedSets(intersect)},
	{"zunionstore", -4, writes, OneAndCountedKeys, storeSortedSets(unite)},
	{"zdiffstore", -4, writes, OneAndCountedKeys, storeSortedSets(subtract)},
	{"zcard", 2, reads, OneKey, on(shard.TypeSortedSet, getSize)},
	{"zscore", 3, reads, OneKey, on(shard.TypeSortedSet, getOne)},
	{"zmscore", -3, reads, OneKey, on(shard.TypeSortedSet, getMany)},
	{"zcount", 4, reads, OneKey, countRange(byScore)},
	{"zlexcount", 4, reads, OneKey, countRange(byLex)},
	{"zrank", -3, reads, OneKey, getRank("zrank", forward)},
	{"zrevrank", -3, reads, OneKey, getRank("zrevrank", backward)},
	{"zrange", -4, reads, OneKey, getRange(selection{open: true})},
	{"zrevrange", -4, reads, OneKey, getRange(selection{direction: backward})},
	{"zrangebyscore", -4, reads, OneKey, getRange(selection{by: byScore})},
	{"zrevrangebyscore", -4, reads, OneKey, getRange(selection{by: byScore, direction: backward})},
	{"zrangebylex", -4, reads, OneKey, getRange(selection{by: byLex})},
	{"zrevrangebylex", -4, reads, OneKey, getRange(selection{by: byLex, direction: backward})},
	{"zrandmember", -2, reads, OneKey, drawMembers(shard.TypeSortedSet, "withscores")},
	{"zscan", -3, reads, OneKey, scan(shard.TypeSortedSet)},
	{"zinter", -3, reads, CountedKeys, combineSortedSets(intersect)},
	{"zunion", -3, reads, CountedKeys, combineSortedSets(unite)},
	{"zdiff", -3, reads, CountedKeys, combineSortedSets(subtract)},
	{"zintercard", -3, reads, CountedKeys, countCommon(shard.TypeSortedSet, shard.TypeSet)},
}

var byName = func() map[string]*Command {
	all := make(map[string]*Command, len(Commands))
	for i := range Commands {
		all[Commands[i].Name] = &Commands[i]
	}
	return all
}()

// on makes an action of one that has nothing to check before its key's type. It saves any change.
func on(kind shard.Type, do func(*Runner, *collection) *wire.Refusal) action {
	return func(r *Runner) *wire.Refusal {
		c, bad := r.open(kind)
		if bad == nil {
			bad = do(r, c)
			c.save()
		}
		return bad
	}
}

func errArity(name string) *wire.Refusal {
	return invalid("wrong number of arguments for '%s' command", name)
}

func (c *Command) errArity() *wire.Refusal { return errArity(c.Name) }

func (c *Command) takes(words int) bool { return words == c.Arity || c.Arity < 0 && words >= -c.Arity }

// fits reports whether Split could have given so many keys and arguments.
func (c *Command) fits(keys, arguments int) bool {
	words := 1 + keys + arguments
	switch c.Keys {
	case OneKey:
		return keys == 1 && c.takes(words)
	case TwoKeys:
		return keys == 2 && c.takes(words)
	case OnlyKeys:
		return arguments == 0 && c.takes(words)
	default:
		return (keys > 1 || c.Keys == CountedKeys) && c.takes(words+1)
	}
}

// Call is a command with its words.
type Call struct {
	*Command
	Keys, Arguments [][]byte
}

// Parse takes a command as Redis does, with its name first. The Call refers to the words.
func Parse(words [][]byte) (Call, *wire.Refusal) {
	if len(words) == 0 {
		return Call{}, errUnknown(nil)
	}
	c := byName[string(bytes.ToLower(words[0]))]
	if c == nil {
		return Call{}, errUnknown(words[0])
	}
	return c.Split(words[1:])
}

// Split finds the keys among the words after the command's name.
func (c *Command) Split(words [][]byte) (Call, *wire.Refusal) {
	switch {
	case !c.takes(1 + len(words)):
		return Call{}, c.errArity()
	case len(words) >= shard.MaxCommandWords:
		return Call{}, wire.Refuse(wire.TooLarge, "a command has %d words; the limit is %d", 1+len(words), shard.MaxCommandWords)
	case c.Keys == OneKey:
		return Call{c, words[:1], words[1:]}, nil
	case c.Keys == TwoKeys:
		return Call{c, words[:2], words[2:]}, nil
	case c.Keys == OnlyKeys:
		return Call{c, words, nil}, nil
	case c.Keys == CountedKeys:
		return c.splitCounted(nil, words[0], words[1:])
	default:
		return c.splitCounted(words[:1], words[1], words[2:])
	}
}

func (c *Command) splitCounted(destination [][]byte, number []byte, rest [][]byte) (Call, *wire.Refusal) {
	switch n, ok := ParseInteger(number); {
	case (!ok || n < 1) && (c.Name == "sintercard" || c.Name == "zmpop"):
		return Call{}, invalid("numkeys should be greater than 0")
	case !ok:
		return Call{}, errNotInteger
	case n < 1:
		return Call{}, invalid("at least 1 input key is needed for '%s' command", c.Name)
	case n > int64(len(rest)) && c.Name == "sintercard":
		return Call{}, invalid("Number of keys can't be greater than number of args")
	case n > int64(len(rest)):
		return Call{}, errSyntax
	default:
		return Call{c, slices.Concat(destination, rest[:n]), rest[n:]}, nil
	}
}

// Append encodes all of the call but its first key.
func (c Call) Append(dst []byte, dialect shard.Dialect) shard.Command {
	const framing = 3
	size := len(c.Name) + 2*framing
	for _, word := range c.Arguments {
		size += len(word) + framing
	}
	return shard.AppendCommand(slices.Grow(dst, size), dialect, c.Keys[1:], c.Name, c.Arguments)
}

// Op returns the op that has the primary run the call.
func (c Call) Op(dialect shard.Dialect) shard.Op {
	return shard.Op{Kind: shard.OpCommand, Key: c.Keys[0], Value: c.Append(nil, dialect)}
}
