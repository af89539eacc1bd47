package command

import (
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Call is a command with its words.
type Call struct {
	*Command
	Keys, Arguments [][]byte
}

// Parse takes a command as Redis does, with its name first. The Call refers to the words.
func Parse(words [][]byte) (Call, *wire.Refusal) {
	if len(words) == 0 {
		return Call{}, ErrUnknown(nil)
	}
	c := Named(words[0])
	if c == nil {
		return Call{}, ErrUnknown(words[0])
	}
	return c.Split(words[1:])
}

// Split finds the keys among the words after the command's name.
func (c *Command) Split(words [][]byte) (Call, *wire.Refusal) {
	switch {
	case !c.takes(1 + len(words)), c.Keys == KeyPairs && len(words)%2 != 0:
		return Call{}, ErrArity(c.Name)
	case len(words) >= shard.MaxCommandWords:
		return Call{}, wire.Refuse(wire.TooLarge, "a command has %d words; the limit is %d", 1+len(words), shard.MaxCommandWords)
	case c.Keys == OneKey:
		return Call{c, words[:1], words[1:]}, nil
	case c.Keys == TwoKeys:
		return Call{c, words[:2], words[2:]}, nil
	case c.Keys == OnlyKeys:
		return Call{c, words, nil}, nil
	case c.Keys == KeyPairs:
		return c.splitPairs(words), nil
	case c.Keys == ScriptKeys:
		return c.splitScript(words)
	case c.Keys == UsageKey && (len(words) < 2 || !Is(words[0], "usage")):
		return Call{}, invalid("Cascade has only MEMORY USAGE key")
	case c.Keys == UsageKey:
		return Call{c, words[1:2], words[2:]}, nil
	case c.Keys == WordAndKeys:
		return Call{c, words[1:], words[:1]}, nil
	case c.Keys == WholeDatabase:
		return Call{c, [][]byte{{}}, words}, nil
	case c.Keys == noKeys:
		return Call{c, nil, words}, nil
	case c.Keys == SubcommandKey:
		return Call{c, words[1:2], slices.Concat(words[:1], words[2:])}, nil
	case c.Keys == StreamKeys:
		return c.splitStreams(words)
	case c.Keys == KeysAndTimeout:
		return Call{c, words[:len(words)-1], words[len(words)-1:]}, nil
	case c.Keys == TimeoutAndCountedKeys:
		call, bad := c.splitCounted(nil, words[1], words[2:])
		call.Arguments = slices.Concat(words[:1], call.Arguments)
		return call, bad
	case c.Keys == CountedKeys:
		return c.splitCounted(nil, words[0], words[1:])
	default:
		return c.splitCounted(words[:1], words[1], words[2:])
	}
}

func (c *Command) splitPairs(words [][]byte) Call {
	sorted, pairs := make([][]byte, len(words)), len(words)/2
	for i := range pairs {
		sorted[i], sorted[pairs+i] = words[2*i], words[2*i+1]
	}
	return Call{c, sorted[:pairs], sorted[pairs:]}
}

func (c *Command) splitCounted(destination [][]byte, number []byte, rest [][]byte) (Call, *wire.Refusal) {
	switch n, ok := ParseInteger(number); {
	case (!ok || n < 1) && (c.Name == "sintercard" || strings.HasSuffix(c.Name, "mpop")):
		return Call{}, invalid("numkeys should be greater than 0")
	case !ok:
		return Call{}, ErrNotInteger
	case n < 1:
		return Call{}, invalid("at least 1 input key is needed for '%s' command", c.Name)
	case n > int64(len(rest)) && c.Name == "sintercard":
		return Call{}, invalid("Number of keys can't be greater than number of args")
	case n > int64(len(rest)):
		return Call{}, ErrSyntax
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

func (c *Command) takes(words int) bool { return words == c.Arity || c.Arity < 0 && words >= -c.Arity }

// fits reports whether Split could have given so many keys and arguments.
func (c *Command) fits(keys, arguments int) bool {
	words := 1 + keys + arguments
	switch c.Keys {
	case OneKey, SubcommandKey:
		return keys == 1 && c.takes(words)
	case TwoKeys:
		return keys == 2 && c.takes(words)
	case OnlyKeys:
		return arguments == 0 && c.takes(words)
	case KeyPairs:
		return keys == arguments
	case StreamKeys:
		return arguments > keys
	case KeysAndTimeout:
		return arguments == 1
	case TimeoutAndCountedKeys:
		return arguments >= 1 && c.takes(words+1)
	case UsageKey:
		return keys == 1
	case WordAndKeys:
		return arguments == 1 && c.takes(words)
	case WholeDatabase:
		return keys == 1 && c.takes(words-1)
	case ScriptKeys:
		return arguments >= 2
	default:
		return (keys > 1 || c.Keys == CountedKeys) && c.takes(words+1)
	}
}
