package script

import "github.com/cascade-kv/cascade/internal/server/script/lua"

// buffer collects a string, and charges for its room before it grows.
type buffer struct {
	frame frame
	bytes []byte
}

// room returns the bytes so far, behind which n more can be appended.
func (b *buffer) room(n int) []byte {
	if need := len(b.bytes) + n; need > cap(b.bytes) {
		const least = 64
		size := max(need, 2*cap(b.bytes), least)
		b.frame.Allocate(size)
		b.bytes = append(make([]byte, 0, size), b.bytes...)
	}
	return b.bytes
}

func (b *buffer) add(text string)       { b.bytes = append(b.room(len(text)), text...) }
func (b *buffer) addBytes(more ...byte) { b.bytes = append(b.room(len(more)), more...) }

// value ends the buffer's use.
func (b *buffer) value() lua.Value { return stringOf(b.bytes) }
