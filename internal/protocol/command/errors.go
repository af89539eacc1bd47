package command

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// MaxQuotedBytes of a user's word appear in an error.
const MaxQuotedBytes = 128

func invalid(format string, values ...any) *wire.Refusal {
	return wire.Refuse(wire.Invalid, format, values...)
}

// Errors that Redis has too are worded as there, because clients match on them.
var (
	ErrSyntax     = invalid("syntax error")
	ErrNotInteger = wire.Explain(shard.Outcome{Failure: shard.NotAnInteger})
	errOverflow   = wire.Explain(shard.Outcome{Failure: shard.IntegerOverflow})
	errNotFloat   = invalid("value is not a valid float")
	errNegative   = invalid("value is out of range, must be positive")
)

// ErrArity refuses a command that has too few words, or too many.
func ErrArity(name string) *wire.Refusal {
	return invalid("wrong number of arguments for '%s' command", name)
}

// ErrLevel refuses a command while some node may not know it.
func ErrLevel(name string, needs shard.Level) *wire.Refusal {
	return invalid("'%s' needs feature level %d; `cascade status` says what the cluster waits for", name, needs)
}

// ErrUnknown refuses a name that is no command.
func ErrUnknown(name []byte) *wire.Refusal {
	return invalid("%.32q is no command on keys that Cascade has", name)
}

func errMemberSize(bytes int, level shard.Level) *wire.Refusal {
	refusal := wire.Refuse(wire.TooLarge, "a member or a field's name has %d bytes; the limit is %d", bytes, level.MaxMemberBytes())
	if bytes <= shard.MaxMemberBytes {
		refusal.Reason += " below feature level 6"
	}
	return refusal
}

func errValueSize(bytes int) *wire.Refusal {
	return wire.Refuse(wire.TooLarge, "a value has %d bytes; the limit is %d", bytes, shard.MaxValueBytes)
}
