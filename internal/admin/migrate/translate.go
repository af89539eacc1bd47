package migrate

import (
	"bytes"
	"math"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// translate returns the ops that repeat a command, or nothing if its keys
// must be copied again. The name is in lower case.
func translate(name string, words [][]byte) []shard.Op {
	as := func(name string, arguments ...[]byte) []shard.Op {
		return translate(name, slices.Insert(arguments, 0, []byte(name)))
	}
	switch {
	case name == "msetnx":
		return as("mset", slices.Clone(words[1:])...)
	case name == "smove" && len(words) == 4:
		return append(as("srem", words[1], words[3]), as("sadd", words[2], words[3])...)
	}
	call, bad := command.Parse(words)
	switch {
	case bad != nil, !call.Has(command.Writes), call.Has(command.Unrepeatable):
		return nil
	case call.HasPlan():
		return translatePlan(call)
	case name == "lmove" || name == "rpoplpush":
		return translateMove(call)
	case call.ReplaysAlike():
	case call.Command.Keys != command.OneKey, call.Has(command.Timed) && !namesNoLifetime(name, words):
		return nil // What else it depends on may differ here.
	case len(words) > shard.MaxBatchKeys:
		return nil
	}
	return amend(call.Op(shard.RESP2))
}

// translateMove pops from the first list, which is often a long queue, and has only the second copied again.
// The stream does not say what was moved, and the two may lie in different shards.
func translateMove(call command.Call) []shard.Op {
	source, target := call.Keys[0], call.Keys[1]
	if bytes.Equal(source, target) {
		return amend(call.Op(shard.RESP2))
	}
	name := "rpop"
	if len(call.Arguments) > 0 && command.Is(call.Arguments[0], "left") {
		name = "lpop"
	}
	pop := command.Call{Command: command.Named([]byte(name)), Keys: [][]byte{source}}
	failingCheck := shard.Op{Kind: shard.OpCheck, Key: target, If: shard.IfVersion, Version: math.MaxInt64, Optional: true}
	return append(amend(pop.Op(shard.RESP2)), failingCheck)
}

// namesNoLifetime reports a command on fields that gives them a deadline or none, and so means the same whenever it runs.
func namesNoLifetime(name string, words [][]byte) bool {
	plain := name == "hsetex" && (command.Is(words[2], "fields") || command.Is(words[2], "keepttl"))
	return plain || deadlineWord(name, words) > 0
}

// translatePlan drops all conditions, since the source sends only commands that took effect.
func translatePlan(call command.Call) (ops []shard.Op) {
	plan, bad := call.Plan()
	if bad != nil {
		return nil
	}
	for _, op := range plan.Ops {
		op.If, op.Optional = shard.Always, false
		switch {
		case op.Expiry == shard.ExpiryAfter: // Older servers send a lifetime without its start.
			return nil
		case op.Kind != shard.OpDelete && command.LooksUp(&op):
			ops = append(ops, amend(op)...)
		default:
			ops = append(ops, op)
		}
	}
	return ops
}

// amend is for an op that builds on what its key holds. The key may have expired here before the op, though
// it had not when the source ran the command. So a check comes first, and an absent key is copied again.
// So is one that the import has not stored, whatever Cascade holds under its name.
func amend(op shard.Op) []shard.Op {
	return []shard.Op{{Kind: shard.OpCheck, Key: op.Key, If: shard.IfExists, Optional: true}, op}
}
