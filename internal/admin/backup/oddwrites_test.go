package backup

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/oddrequests"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

// backUpAndParse writes the lines of a shard's keys, and reads each as a restore does.
func backUpAndParse(s *oddrequests.Shard) error {
	j := joiner{emit: func(it item) error {
		_, err := parseLine(bytes.TrimSpace(appendLine(nil, it)))
		return err
	}}
	defer j.close()
	var rows []shard.Row
	var errs []error
	_, err := s.WalkKeys(0, state.Walk{Effort: 1 << 20}, func(found shard.Row) bool {
		key := bytes.Clone(found.Key)
		row, err := s.Lookup(0, key)
		row.Key = key
		rows, errs = append(rows, row), append(errs, err, s.WalkElements(0, key, shard.Walk{}, func(name, value []byte) bool {
			errs = append(errs, j.addElement(shard.Row{Key: shard.AppendElementKey(nil, key, name), Value: value}))
			return true
		}))
		return true
	})
	for _, row := range rows {
		errs = append(errs, j.addRow(row))
	}
	return errors.Join(append(errs, err, j.finish())...)
}

func TestNoAcceptedWriteStoresWhatABackupCannotHold(t *testing.T) {
	t.Parallel()
	const rounds, requests = 600, 100
	s, source := oddrequests.NewShard(t), oddrequests.NewSource(3)
	for round := range rounds {
		for range requests {
			if req, accepted := oddrequests.Receive(source.Frame()); accepted && req.Verb == wire.Change {
				s.Write(req.Write.Ops)
			}
		}
		if err := backUpAndParse(s); err != nil {
			t.Fatalf("in round %d: %v", round, err)
		}
		s.Reset()
	}
}
