package command

import (
	"bytes"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Only the server that a client talks to knows its token, and only the copy that runs a script learns which keys that
// uses. So the server sends the token's confinement along, behind the script's count of keys and a zero byte.

const confinementMark = 0

// cutConfinement takes that argument apart.
func cutConfinement(argument []byte) (count, confinement []byte, confined bool) {
	return bytes.Cut(argument, []byte{confinementMark})
}

// Within returns the call as a confined token may make it. Its keys are stored ones. A script's count replaces
// any that the client has sent.
func (c Call) Within(to *shard.Confinement) (Call, *wire.Refusal) {
	switch {
	case to == nil:
		return c, nil
	case c.Keys == nil, c.Command.Keys == WholeDatabase && !to.HasDatabase(shard.DatabaseOf(c.Keys[0])):
		return c, wire.ErrOutside(to)
	case c.NamesNoKey() && len(c.Keys) == 1 && bytes.Equal(c.Keys[0], to.Database.Prefix()): // That only says where it runs.
	case slices.ContainsFunc(c.Keys, func(key []byte) bool { return !to.HasKey(key) }):
		return c, wire.ErrOutside(to)
	}
	if c.RunsScript() {
		count, _, _ := cutConfinement(c.Arguments[1])
		c.Arguments = slices.Clone(c.Arguments)
		c.Arguments[1] = to.Append(append(bytes.Clone(count), confinementMark))
	}
	return c, nil
}

// Confine is Within for an encoded command and its first key. It leaves that key to the caller, unless the command ReachesFurther.
func Confine(key []byte, encoded shard.Command, to *shard.Confinement) (shard.Command, *wire.Refusal) {
	if !ReachesFurther(encoded) {
		for further := range encoded.FurtherKeys() {
			if !to.HasKey(further) {
				return encoded, wire.ErrOutside(to)
			}
		}
		return encoded, nil
	}
	c := byName[string(encoded.Name())]
	words, further, dialect, ok := encoded.Unpack([][]byte{key})
	if !ok || !c.fits(1+further, len(words)-2-further) {
		return encoded, ErrArity(c.Name)
	}
	call, bad := Call{c, words[:1+further], words[2+further:]}.Within(to)
	if bad != nil {
		return encoded, bad
	}
	return call.Append(nil, dialect), nil
}

// confinementOf returns that of a script's call, or nil.
func confinementOf(arguments [][]byte) (*shard.Confinement, *wire.Refusal) {
	_, encoded, confined := cutConfinement(arguments[1])
	if !confined {
		return nil, nil
	}
	to, ok := shard.ParseConfinement(encoded)
	if !ok {
		return nil, ErrNotInteger
	}
	return to, nil
}

// confine refuses a script's call of a command that passes the script's confinement.
func (s *Script) confine(call Call) *wire.Refusal {
	switch {
	case s.within == nil || call.Command.Keys == noKeys:
		return nil
	case !call.Has(namesChannel):
		_, bad := call.Within(s.within)
		return bad
	case !s.within.HasChannel(call.Keys[0]):
		return wire.ErrOutside(s.within)
	}
	return nil
}
