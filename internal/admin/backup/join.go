package backup

import (
	"bytes"
	"cmp"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cascade-kv/cascade/internal/protocol/command"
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
	// From the first large collection on, the rows wait too. Writing one out can take longer than a donor waits for its reader.
	rows     []extent
	lastRows []byte
}

func (j *joiner) close() { j.spool.close() }

func (j *joiner) addElement(row shard.Row) error {
	key := shard.ElementKey(row.Key)
	if _, isMember := command.MemberOf(key.Name(), row.Value); !isMember {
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
	if j.lastRows == nil && !row.Type.IsLarge() {
		return j.join(row)
	}
	j.lastRows = protowire.AppendBytes(protowire.AppendBytes(j.lastRows, row.Key), row.Value)
	for _, number := range [...]uint64{uint64(row.Version), uint64(row.ExpiresAt), uint64(row.Type)} {
		j.lastRows = protowire.AppendVarint(j.lastRows, number)
	}
	if len(j.lastRows) < extentBytes {
		return nil
	}
	at, err := j.spool.add(j.lastRows)
	j.rows, j.lastRows = append(j.rows, at), j.lastRows[:0]
	return err
}

// finish emits the rows that have waited for the snapshot's end.
func (j *joiner) finish() error {
	for _, at := range j.rows {
		rows, err := j.spool.read(at)
		if err == nil {
			err = j.joinAll(rows)
		}
		if err != nil {
			return err
		}
	}
	return j.joinAll(j.lastRows)
}

func (j *joiner) joinAll(rows []byte) (err error) {
	for r := (fields{rest: rows}); err == nil && len(r.rest) > 0; {
		err = j.join(shard.Row{Key: r.bytes(), Value: r.bytes(), Version: shard.Position(r.number()), ExpiresAt: shard.WallTime(r.number()), Type: shard.Type(r.number())})
	}
	return err
}

func (j *joiner) join(row shard.Row) error {
	row.ExpiresAt = command.KeyDeadline(row)
	switch {
	case row.Type == shard.TypeString:
		return j.emit(item{Row: row})
	case !row.Type.IsLarge():
		return item{Row: row}.split(command.Members(row), j.emit)
	}
	count, failure := 0, j.setAside()
	members := func(yield func(command.Member) bool) {
		for m := range command.Members(row) {
			if !yield(m) {
				return
			}
		}
		for _, at := range j.elements[string(row.Key)] {
			data, err := j.spool.read(at)
			failure = cmp.Or(failure, err)
			for r := (fields{rest: data}); failure == nil && len(r.rest) > 0; {
				m, _ := command.MemberOf(r.bytes(), r.bytes())
				if m.CountsIn(row.Type) {
					count++
				}
				if !yield(m) {
					return
				}
			}
		}
	}
	err := item{Row: row}.split(members, j.emit)
	if err = cmp.Or(err, failure); err == nil && count != command.Size(row) {
		return fmt.Errorf("the collection %.100q has %d members, and its head counts %d", row.Key, count, command.Size(row))
	}
	return err
}
