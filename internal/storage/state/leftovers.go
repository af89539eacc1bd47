package state

import (
	"bytes"
	"encoding/binary"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Writes read nothing, so a key that is deleted or overwritten may leave records behind: the
// elements of its collection, and its rows in the expiry index. No read uses those.

// leftoversPerStep is how many owners one step of a sweep looks at. It may make a range of each.
const leftoversPerStep = maxRangesPerFile

// dependent is all of a collection's elements, or one row of the expiry index.
type dependent struct {
	keySpan
	owner  []byte    // The stored key of the row that it belongs to.
	expiry expiryKey // Zero for elements.
}

func shardOf(stored []byte) shard.ID { return shard.ID(binary.BigEndian.Uint16(stored)) }

func sectionOf(stored []byte) section { return section(stored[sectionKeyBytes-1]) }

// dependentAt takes a stored key of either section.
func dependentAt(stored []byte) dependent {
	id := shardOf(stored)
	if sectionOf(stored) == expirySection {
		e := parseExpiryKey(stored)
		return dependent{keySpan{bytes.Clone(stored), successor(stored)}, appendRowKey(nil, id, []byte(e.key)), e}
	}
	collection := shard.ElementKey(storedRun(stored))
	low := elementSection.appendKey(nil, id, collection)
	return dependent{keySpan: keySpan{low, prefixEnd(low)}, owner: appendRowKey(nil, id, collection.Owner())}
}

// sweepLeftovers takes one step through a section of every shard. It starts at a stored key, or at nil,
// and returns where the next step starts, or nil at the end, and how many leftovers it has found.
func (s *Store) sweepLeftovers(of section, from []byte) (next []byte, left int, err error) {
	it, err := s.disk.iterate(from, nil)
	if err != nil {
		return nil, 0, err
	}
	var found []dependent
	ok := it.First()
	for ok && len(found) < leftoversPerStep {
		switch id, at := shardOf(it.Key()), sectionOf(it.Key()); {
		case at < of:
			ok = it.SeekGE(appendSection(nil, id, of))
		case at > of:
			ok = it.SeekGE(appendSection(nil, id+1, of))
		default:
			found = append(found, dependentAt(it.Key()))
			ok = it.SeekGE(found[len(found)-1].high)
		}
	}
	if ok {
		next = bytes.Clone(it.Key())
	}
	if err := it.finish(nil); err != nil {
		return nil, 0, err
	}
	if found, err = s.leftAmong(found); err != nil || len(found) == 0 {
		return next, 0, err
	}
	return next, len(found), s.deleteLeftovers(found)
}

// leftAmong returns those that the disk's rows do not use. The tables need not be asked: a collection
// that becomes large starts without elements, and a flush indexes every lifetime that it writes.
func (s *Store) leftAmong(all []dependent) (left []dependent, err error) {
	files, err := s.disk.read(nil, search{mayWait: true})
	if err != nil {
		return nil, err
	}
	for _, d := range all {
		var owner shard.Row
		stored, err := files.storedRow(d.owner)
		if err == nil {
			err = fillRow(&owner, stored)
		}
		if err != nil {
			return nil, files.finish(err)
		}
		if elements := sectionOf(d.low) == elementSection; elements && !owner.Type.IsLarge() || !elements && !d.expiry.describes(owner) {
			left = append(left, d)
		}
	}
	return left, files.finish(nil)
}

// deleteLeftovers checks them again, now that no flush or install can come between. They are in order.
func (s *Store) deleteLeftovers(suspects []dependent) error {
	s.flusher.mu.Lock()
	defer s.flusher.mu.Unlock()
	if err := s.disk.err(); err != nil {
		return err
	}
	left, err := s.leftAmong(suspects)
	if err != nil || len(left) == 0 {
		return err
	}
	file := s.disk.stage()
	defer file.discard()
	for i, d := range left {
		if sectionOf(d.low) == elementSection {
			file.deleteRange(d.low, d.high)
		} else {
			file.write(change{key: d.low, delete: true})
		}
		if id := shardOf(d.low); i+1 == len(left) || shardOf(left[i+1].low) != id {
			if err := file.repeatProgress(id); err != nil {
				return err
			}
		}
	}
	return s.disk.ingest(nil, file)
}

// repeatProgress is writeProgress for a file that leaves a shard at the point that the disk has.
func (f *staging) repeatProgress(id shard.ID) error {
	it, err := f.disk.iterate(nil, nil)
	if err != nil {
		return err
	}
	stored, err := it.progress(id)
	f.writeProgress(id, stored.progress)
	return it.finish(err)
}
