package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAScanSkipsTheFilesWithoutItsTag(t *testing.T) {
	const files, users = minCompactAt - 1, 300
	s := openForTest(t)
	for file := range files {
		for user := file; user < users; user += files {
			write(t, s, 0, put(fmt.Sprintf("{%03d}:1", user), strings.Repeat("v", 100)))
		}
		check(t, s.Flush())
	}
	blocksRead := func(filter bool) (blocks uint64) {
		for user := range users {
			tag := fmt.Appendf(nil, "%03d", user)
			var filters []pebble.BlockPropertyFilter
			if filter {
				filters = append(filters, hashTag(tag))
			}
			start := appendTagKey(nil, 0, tag)
			it, err := s.disk.iterate(nil, start, prefixEnd(start), filters...)
			if check(t, err); !it.Last() {
				t.Fatalf("the row of %s is missing", tag)
			}
			blocks += it.Stats().InternalStats.BlockBytes
			check(t, it.finish(nil))
		}
		return blocks
	}
	if with, without := blocksRead(true), blocksRead(false); with > without/2 {
		t.Errorf("scans read %d bytes with the filter, and %d without", with, without)
	}
}

// A block that only deletes a tag's row must be read, or the row would come back.
func TestAScanSeesADeleteInALaterFile(t *testing.T) {
	s := openForTest(t)
	write(t, s, 0, put("{a}1", "v"), put("{a}2", "v"))
	check(t, s.Flush())
	write(t, s, 0, shard.Effect{Kind: shard.Delete, Key: []byte("{a}2")})
	check(t, s.Flush())
	rows, _, err := s.Scan(0, shard.Range{Prefix: []byte("{a}"), Reverse: true, Limit: 2}, nil, &Arena{})
	if check(t, err); len(rows) != 1 || string(rows[0].Key) != "{a}1" {
		t.Fatalf("got %s, want only the first row", describe(rows...))
	}
}
