package migrate

import (
	"bytes"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// repeatable are the commands on one collection whose effect depends on nothing but its members.
var repeatable = []string{
	"hset", "hmset", "hsetnx", "hdel", "hincrby", "sadd", "srem",
	"zadd", "zincrby", "zrem", "zremrangebyrank", "zremrangebyscore", "zpopmin", "zpopmax",
}

// translate returns the ops that repeat a command, or nothing if its keys must be copied again. The
// source sends only commands that took effect, so their conditions need no test. The name is in lower case.
func translate(name string, words [][]byte) (ops []shard.Op) {
	if len(words) < 2 {
		return nil
	}
	key, rest := words[1], words[2:]
	switch name {
	case "set", "setnx", "getset":
		return translateSet(key, rest)
	case "mset", "msetnx":
		for pair := words[1:]; len(pair) > 1; pair = pair[2:] {
			ops = append(ops, shard.Op{Kind: shard.OpPut, Key: pair[0], Value: pair[1]})
		}
	case "del", "unlink":
		for _, key := range words[1:] {
			ops = append(ops, deletion(key))
		}
	case "persist":
		return amend(shard.Op{Kind: shard.OpExpire, Key: key})
	case "pexpireat":
		if at, ok := firstInteger(rest); ok {
			return amend(expiring(shard.Op{Kind: shard.OpExpire, Key: key}, shard.WallTime(max(at, 1))))
		}
	case "incr", "decr", "incrby", "decrby":
		by, ok := firstInteger(append(rest, []byte("1")))
		if name[0] == 'd' {
			by = -by
		}
		if ok {
			return amend(shard.Op{Kind: shard.OpIncrement, Key: key, Number: by})
		}
	default:
		if call, bad := command.Parse(words); bad == nil && slices.Contains(repeatable, name) && len(words) <= shard.MaxBatchKeys {
			return amend(call.Op(shard.RESP2))
		}
	}
	return ops
}

func firstInteger(words [][]byte) (int64, bool) {
	if len(words) == 0 {
		return 0, false
	}
	return command.ParseInteger(words[0])
}

// amend is for an op that builds on what its key holds. The key may have expired here before the op, though
// it had not when the source ran the command. So a check comes first, and an absent key is copied again.
// So is one that the import has not stored, whatever Cascade holds under its name.
func amend(op shard.Op) []shard.Op {
	return []shard.Op{{Kind: shard.OpCheck, Key: op.Key, If: shard.IfExists, Optional: true}, op}
}

func translateSet(key []byte, words [][]byte) []shard.Op {
	if len(words) == 0 {
		return nil
	}
	op := shard.Op{Kind: shard.OpPut, Key: key, Value: words[0]}
	for options := words[1:]; len(options) > 0; options = options[1:] {
		switch at, timed := firstInteger(options[1:]); string(bytes.ToLower(options[0])) {
		case "nx", "xx", "get":
		case "keepttl":
			op.Expiry = shard.ExpiryKeep
		case "pxat":
			if !timed {
				return nil
			}
			op, options = expiring(op, shard.WallTime(max(at, 1))), options[1:]
		default: // Such as a lifetime, which older servers send without its start.
			return nil
		}
	}
	if op.Expiry == shard.ExpiryKeep {
		return amend(op)
	}
	return []shard.Op{op}
}
