package state

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// Expunge rewrites files until none holds a row that was deleted or overwritten before the call, or
// one of a copy that was freed or replaced. It rests like a compaction, and must return before Close is called.
func (s *Store) Expunge(ctx context.Context) error {
	if err := s.Flush(); err != nil {
		return err
	}
	for _, of := range [...]section{elementSection, expirySection} {
		if err := s.sweepWhole(ctx, of); err != nil {
			return err
		}
	}
	return s.disk.guard(func() error {
		if err := s.disk.sink(ctx); err != nil {
			return err
		}
		if err := s.rewriteHiders(ctx); err != nil {
			return err
		}
		return s.renewManifest(ctx)
	})
}

func (s *Store) sweepWhole(ctx context.Context, of section) (err error) {
	var next []byte
	for s.disk.awaitCompactions(ctx.Done()) {
		began := time.Now()
		if next, _, err = s.sweepLeftovers(of, next); err != nil || next == nil {
			return err
		}
		if clock.Sleep(ctx, restFactor*time.Since(began)) != nil {
			break
		}
	}
	return ctx.Err()
}

// sink takes all that the disk now holds down to the lowest level, where a row meets those that it hides.
// It goes in order of key, so that most files of that level are rewritten once.
func (d *disk) sink(ctx context.Context) error {
	levels, err := d.db.SSTables()
	var newest pebble.SeqNum
	for _, t := range slices.Concat(levels...) {
		newest = max(newest, t.LargestSeqNum)
	}
	for ; err == nil; levels, err = d.db.SSTables() {
		var first []byte
		for _, t := range slices.Concat(levels[:len(levels)-1]...) {
			if t.SmallestSeqNum <= newest && (first == nil || bytes.Compare(t.Smallest.UserKey, first) < 0) {
				first = t.Smallest.UserKey
			}
		}
		if first == nil {
			break
		}
		if err := d.compactAround(ctx, first); err != nil {
			return err
		}
	}
	return err
}

// compactAround takes the file that holds a key in each level into the level below.
func (d *disk) compactAround(ctx context.Context, key []byte) error {
	return cmp.Or(d.db.Compact(ctx, key, successor(key), false), ctx.Err(), d.err())
}

// rewriteHiders rewrites the lowest level's files that hold more than reads can see: those that a part
// was cut out of, and those that came down whole with their deletes, which name keys.
func (s *Store) rewriteHiders(ctx context.Context) error {
	d := s.disk
	levels, err := d.db.SSTables(pebble.WithProperties())
	if err != nil {
		return err
	}
	hiders := map[string]bool{}
	for _, t := range levels[len(levels)-1] {
		hiders[t.BackingSSTNum.String()] = t.Virtual || t.Properties.NumDeletions > 0
	}
	for ; err == nil; levels, err = d.db.SSTables() {
		lowest := levels[len(levels)-1]
		i := slices.IndexFunc(lowest, func(t pebble.SSTableInfo) bool { return hiders[t.BackingSSTNum.String()] })
		if i < 0 {
			break
		}
		// Pebble rewrites such a file only when something comes down on it.
		if err := s.restate(lowest[i].Smallest.UserKey); err != nil {
			return err
		}
		if err := d.compactAround(ctx, lowest[i].Smallest.UserKey); err != nil {
			return err
		}
	}
	return err
}

// restate adds a file that says of a stored key what the disk says already.
func (s *Store) restate(key []byte) error {
	s.flusher.mu.Lock()
	defer s.flusher.mu.Unlock()
	d := s.disk
	if err := d.err(); err != nil {
		return err
	}
	it, err := d.iterate(key, successor(key))
	if err != nil {
		return err
	}
	same := change{key: key, delete: !it.First()}
	if !same.delete {
		same.value = bytes.Clone(it.Value())
	}
	if err := it.finish(nil); err != nil {
		return err
	}
	file := d.stage()
	defer file.discard()
	file.write(same)
	return d.add(nil, file)
}

// fillerKey lies above every shard's keys, and is never stored. Its length fills a manifest in a few steps.
var fillerKey = append(appendSection(nil, shard.MaxShards-1, endSection), make([]byte, maxManifestBytes/16)...)

// renewManifest replaces Pebble's list of files, which names the first and last key of each that it ever had.
// Pebble has no call for that. It starts a new list once the old one has passed maxManifestBytes, and has more changes than files.
func (s *Store) renewManifest(ctx context.Context) error {
	d := s.disk
	old, err := d.manifest()
	for current := old; err == nil; current, err = d.manifest() {
		if current != old {
			return d.removeManifestsBefore(current)
		}
		if err := s.restate(fillerKey); err != nil {
			return err
		}
		if err := d.compactAround(ctx, fillerKey); err != nil {
			return err
		}
	}
	return err
}

func (d *disk) manifest() (string, error) { return atomicfs.ReadMarker(d.fs, d.dir, "manifest") }

// removeManifestsBefore removes the earlier lists that Pebble keeps for debugging.
func (d *disk) removeManifestsBefore(current string) error {
	return removeFiles(d.fs, d.dir, func(name string) bool {
		return strings.HasPrefix(name, manifestPrefix) && cmp.Or(cmp.Compare(len(name), len(current)), cmp.Compare(name, current)) < 0
	})
}
