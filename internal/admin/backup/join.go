package backup

import (
	"bytes"
	"cmp"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cascade-kv/cascade/internal/protocol/collection"
	"github.com/cascade-kv/cascade/internal/shard"
)

// joiner turns a snapshot's rows and elements into items. The elements come first, and only a
// head says whether they count, so they wait in a spool.
type joiner struct {
	emit     func(item) error
	spool    spool
	elements map[string][]extent // By their collection's key.
	owner    []byte              // Whose elements are in pending.
	pending  []byte
}

func (j *joiner) close() { j.spool.close() }

func (j *joiner) addElement(row shard.Row) error {
	key := shard.ElementKey(row.Key)
	if _, isMember := collection.MemberOf(key.Name(), row.Value); !isMember {
		return nil
	}
	if !bytes.Equal(key.Owner(), j.owner) || len(j.pending) >= extentBytes {
		if err := j.setAside(); err != nil {
			return err
		}
		j.owner = append(j.owner[:0], key.Owner()...)
	}
	j.pending = protowire.AppendBytes(protowire.AppendBytes(j.pending, key.Name()), row.Value)
	return nil
}

func (j *joiner) setAside() error {
	if len(j.pending) == 0 {
		return nil
	}
	if j.elements == nil {
		j.elements = map[string][]extent{}
	}
	at, err := j.spool.add(j.pending)
	j.elements[string(j.owner)], j.pending = append(j.elements[string(j.owner)], at), j.pending[:0]
	return err
}

func (j *joiner) addRow(row shard.Row) error {
	switch {
	case row.Type == shard.TypeString:
		return j.emit(item{Row: row})
	case !row.Type.IsLarge():
		return item{Row: row}.split(collection.Members(row), j.emit)
	}
	count, failure := 0, j.setAside()
	members := func(yield func(collection.Member) bool) {
		for _, at := range j.elements[string(row.Key)] {
			data, err := j.spool.read(at)
			failure = cmp.Or(failure, err)
			for r := (fields{rest: data}); failure == nil && len(r.rest) > 0; count++ {
				if m, _ := collection.MemberOf(r.bytes(), r.bytes()); !yield(m) {
					return
				}
			}
		}
	}
	err := item{Row: row}.split(members, j.emit)
	if err = cmp.Or(err, failure); err == nil && count != collection.Size(row) {
		return fmt.Errorf("the collection %.100q has %d members, and its head counts %d", row.Key, count, collection.Size(row))
	}
	return err
}
