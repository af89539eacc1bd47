package backup

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// typeNames are those of Redis's TYPE.
var typeNames = []string{shard.TypeHash: "hash", shard.TypeSet: "set", shard.TypeSortedSet: "zset", shard.TypeList: "list", shard.TypeStream: "stream"}

// appendMembers adds the fields of a line that holds a collection.
func appendMembers(dst []byte, it item) []byte {
	if dst = strconv.AppendQuote(append(dst, `,"type":`...), typeNames[it.Type]); it.continues {
		dst = append(dst, `,"continues":true`...)
	}
	dst = append(dst, `,"members":[`...)
	for i, m := range it.members {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = appendName(append(dst, '{'), it.Type, m.Name)
		switch it.Type {
		case shard.TypeHash, shard.TypeList, shard.TypeStream:
			dst = appendField(append(dst, ','), "value", m.Value)
		case shard.TypeSortedSet:
			dst = score(m.Score).appendTo(append(dst, `,"score":`...))
		}
		dst = append(appendDeadline(dst, m.ExpiresAt), '}')
	}
	return append(dst, ']')
}

// appendName adds the field that tells a collection's members apart.
func appendName(dst []byte, of shard.Type, name []byte) []byte {
	if of == shard.TypeList {
		return append(append(dst, `"place":`...), name...)
	}
	return appendField(dst, "name", name)
}

// memberRecord is a member in a line.
type memberRecord struct {
	Name        *string `json:"name"`
	NameBase64  *string `json:"name_base64"`
	Value       *string `json:"value"`
	ValueBase64 *string `json:"value_base64"`
	Score       *score  `json:"score"`
	Place       *int64  `json:"place"`

	ExpiresAt *wholeNumber `json:"expires_at_ms"`
}

// score is a number, or an infinity, which JSON has only as a string.
type score float64

const plusInfinity, minusInfinity = `"inf"`, `"-inf"`

func (s score) appendTo(dst []byte) []byte {
	switch {
	case math.IsInf(float64(s), 1):
		return append(dst, plusInfinity...)
	case math.IsInf(float64(s), -1):
		return append(dst, minusInfinity...)
	}
	return append(dst, jsontext.Float(float64(s)).String()...)
}

func (s *score) UnmarshalJSON(text []byte) error {
	if string(text) == plusInfinity || string(text) == minusInfinity {
		text = bytes.Trim(text, `"`)
	}
	number, err := strconv.ParseFloat(string(text), 64)
	*s = score(number)
	return err
}

// parseMembers fills in an item that is a collection.
func (r *record) parseMembers(it *item) error {
	kind := slices.Index(typeNames, r.Type)
	switch {
	case kind <= int(shard.TypeString):
		return errors.New(`a collection needs a "type" of "hash", "list", "set", "stream" or "zset", and a string has none`)
	case len(r.Members) == 0 || r.Value != nil || r.ValueBase64 != nil:
		return errors.New(`a collection needs "members" that are not empty, and has no "value"`)
	}
	it.Type, it.continues, it.members = shard.Type(kind), r.Continues, make([]command.Member, len(r.Members))
	names := make(map[string]bool, len(r.Members))
	for i, given := range r.Members {
		m, err := given.parse(it.Type)
		if err == nil && given.ExpiresAt != nil && it.Type != shard.TypeHash {
			err = errors.New(`only a member of a "hash" has an "expires_at_ms"`)
		}
		if err == nil {
			m.ExpiresAt, err = parseDeadline(given.ExpiresAt)
		}
		if err == nil && it.Type == shard.TypeStream && !m.FitsStream() {
			err = errors.New(`a "stream" has no member with this name and value`)
		}
		if err == nil && names[string(m.Name)] {
			err = fmt.Errorf("the name or place %.100q is given twice", m.Name)
		}
		if err != nil {
			return fmt.Errorf("member %d: %w", i+1, err)
		}
		it.members[i], names[string(m.Name)] = m, true
	}
	return nil
}

func (r memberRecord) parse(kind shard.Type) (m command.Member, err error) {
	if kind == shard.TypeList || r.Place != nil {
		return r.parseInList(kind)
	}
	switch m.Name, err = parseField("name", r.Name, r.NameBase64, shard.MaxMemberBytes); {
	case err != nil:
	case (r.Score != nil) != (kind == shard.TypeSortedSet):
		err = errors.New(`every member of a "zset" has a "score", and no other has one`)
	case kind == shard.TypeHash || kind == shard.TypeStream:
		m.Value, err = parseField("value", r.Value, r.ValueBase64, shard.MaxValueBytes)
	case r.Value != nil || r.ValueBase64 != nil:
		err = errors.New(`only a member of a "hash", a "list" or a "stream" has a "value"`)
	case r.Score != nil:
		m.Score = float64(*r.Score)
	}
	return m, err
}

func (r memberRecord) parseInList(kind shard.Type) (command.Member, error) {
	named := r.Name != nil || r.NameBase64 != nil
	switch {
	case kind != shard.TypeList:
		return command.Member{}, errors.New(`only a member of a "list" has a "place"`)
	case r.Place == nil || named || r.Score != nil:
		return command.Member{}, errors.New(`a member of a "list" has a "place" and a "value", and nothing else`)
	case *r.Place < -command.MaxListPlace || *r.Place > command.MaxListPlace:
		return command.Member{}, fmt.Errorf(`a "place" is a whole number within %d of zero`, command.MaxListPlace)
	}
	value, err := parseField("value", r.Value, r.ValueBase64, shard.MaxValueBytes)
	return command.ListMember(*r.Place, value), err
}
