package route

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A token is unpadded URL-safe base64 of
//
//	version:1 cluster:8 (gap position)... crc:4
//
// where cluster is a hash of the cluster's id, and gap counts the shards skipped
// since the previous pair. The checksum catches damage and editing, and is no
// signature: a token grants nothing, and a false position fails only the
// first read that it binds.
//
// A barrier's name is spelled by the first shards that have no position, from its lowest bit on: a pair
// with position zero is a one. Release 3b92399 ignores those, and takes the token for a plain barrier.
const (
	tokenVersion   = 1
	barrierVersion = 2
	tokenHead      = 1 + 8
	tokenTail      = 4
	maxTokenChars  = (tokenHead + shard.MaxShards*(3+8) + tokenTail) * 4 / 3
	positionLimit  = 1 << 53
)

var tokenEncoding = base64.RawURLEncoding.Strict()

// Token exports the session's positions for these shards, or for all if none is named.
func (s *Session) Token(only ...shard.ID) string {
	raw, name := s.tokenHead(tokenVersion), momentName(0)
	if m := s.moment.Load(); m.binds() {
		raw, name = s.tokenHead(barrierVersion), m.name
	}
	var next, free shard.ID // After the last pair, and after the last shard that has a position or a bit.
	put := func(id shard.ID, position shard.Position) {
		raw, next = binary.AppendUvarint(binary.AppendUvarint(raw, uint64(id-next)), uint64(position)), id+1
	}
	spellUpTo := func(end int) {
		for ; name != 0 && int(free) < end; name, free = name>>1, free+1 {
			if name&1 != 0 {
				put(free, 0)
			}
		}
	}
	add := func(id shard.ID) {
		if position := s.After(id); position != 0 && id >= next {
			spellUpTo(int(id))
			put(id, position)
			free = next
		}
	}
	for _, id := range slices.Sorted(slices.Values(only)) {
		add(id)
	}
	if len(only) == 0 {
		for id := range shard.ID(s.shards) {
			add(id)
		}
	}
	// The barrier comes after the positions, since it replaces one. See Disown.
	if spellUpTo(s.shards); name != 0 || s.BehindPlainBarrier() {
		return s.BarrierToken()
	}
	return sealToken(raw)
}

func (s *Session) tokenHead(version byte) []byte {
	return binary.LittleEndian.AppendUint64([]byte{version}, xxh3.HashString(string(s.cluster)))
}

func sealToken(raw []byte) string {
	return tokenEncoding.EncodeToString(binary.LittleEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw)))
}

// Resume merges a token into the session. A bad token changes nothing, and gets
// an *Error with the code Invalid.
func (s *Session) Resume(token string) error {
	body, bad := s.unseal(token)
	if bad != nil {
		return bad
	}
	parsed, pairs := NewSession(s.cluster, s.shards), body[tokenHead:]
	var name momentName
	for next, positions := uint64(0), uint64(0); len(pairs) > 0; next++ {
		gap, n := binary.Uvarint(pairs)
		position, m := binary.Uvarint(pairs[max(n, 0):])
		if n <= 0 || m <= 0 || gap >= uint64(s.shards)-next || position >= positionLimit {
			return refuse(wire.Invalid, "the session token names a shard or position that cannot exist")
		}
		if next += gap; position != 0 {
			positions++
		} else if bit := next - positions; bit < nameBits {
			name |= 1 << bit
		}
		parsed.Observe(shard.ID(next), shard.Position(position))
		pairs = pairs[n+m:]
	}
	if body[0] == barrierVersion && name != 0 {
		s.Follow(momentNamed(name))
	} else if body[0] == barrierVersion {
		parsed.raiseBarrier(clock.Now())
	}
	s.claim(parsed)
	return nil
}

// unseal checks all of a token but its pairs, and returns it without its checksum.
func (s *Session) unseal(token string) ([]byte, *Error) {
	if len(token) > maxTokenChars {
		return nil, refuse(wire.Invalid, "the session token is malformed: it is longer than any real one")
	}
	raw, err := tokenEncoding.DecodeString(token)
	if err != nil || len(raw) < tokenHead+tokenTail {
		return nil, refuse(wire.Invalid, "the session token is malformed")
	}
	body, sum := raw[:len(raw)-tokenTail], raw[len(raw)-tokenTail:]
	switch {
	case crc32.ChecksumIEEE(body) != binary.LittleEndian.Uint32(sum):
		return nil, refuse(wire.Invalid, "the session token fails its checksum: it was cut short or altered")
	case body[0] != tokenVersion && body[0] != barrierVersion:
		return nil, refuse(wire.Invalid, "the session token has format %d, and this version reads %d and %d", body[0], tokenVersion, barrierVersion)
	case binary.LittleEndian.Uint64(body[1:]) != xxh3.HashString(string(s.cluster)):
		return nil, refuse(wire.Invalid, "the session token belongs to another cluster")
	}
	return body, nil
}
