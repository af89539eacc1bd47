package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/cascade-kv/cascade/internal/admin/depot"
)

// FuzzLines requires that a line is read alike by both parsers, and survives being written.
func FuzzLines(f *testing.F) {
	lines, err := os.ReadFile("testdata/format3.jsonl")
	must(f, err)
	for line := range bytes.Lines(lines) {
		f.Add(line[:min(len(line), 1000)])
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		_, _ = scanLines(bytes.NewReader(text), func(line []byte, _ Line) error {
			row, err := parseLine(line)
			if err != nil {
				return err
			}
			written := appendLine(nil, row)
			for _, text := range [][]byte{line, written} {
				if again, err := parseRecord(text); err != nil || !bytes.Equal(appendLine(nil, again), written) {
					t.Errorf("%s was read as %s, and then as %s: %v", text, written, appendLine(nil, again), err)
				}
			}
			return nil
		})
	})
}

// plainArchive is the archive in testdata without its encryption, by the names of its files.
type plainArchive map[string][]byte

func readPlainArchive(f *testing.F) (*archive, plainArchive) {
	ctx, files := f.Context(), plainArchive{}
	store, err := depot.Unlock(ctx, depot.Folder("testdata/format3"), "a secret of over twenty characters", depot.ToRead)
	must(f, err)
	paths, err := filepath.Glob("testdata/format3/group-000/*/*")
	must(f, err)
	for _, path := range append(paths, "testdata/format3/"+archiveName) {
		name := path[len("testdata/format3/"):]
		must(f, depot.Read(ctx, store, name, func(file io.Reader) (err error) {
			files[name], err = io.ReadAll(file)
			return err
		}))
	}
	a, err := readArchive(ctx, store)
	must(f, err)
	return a, files
}

// restoreWith checks and reads a copy of the files in which one is replaced. It returns the lines of all parts.
func (files plainArchive) restoreWith(t *testing.T, name string, data []byte) (lines []byte, _ error) {
	dir := t.TempDir()
	write := func(name string, data []byte) {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		must(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	for name, data := range files {
		write(name, data)
	}
	write(name, data)
	return readAllParts(t.Context(), folder(dir))
}

func readAllParts(ctx context.Context, from Origin) (lines []byte, _ error) {
	if _, err := Check(ctx, from, io.Discard); err != nil {
		return nil, err
	}
	s, err := from.open(ctx, noCut)
	if err != nil {
		return nil, err
	}
	defer s.close()
	parts := firstShards(len(s.manifest.Shards))
	err = s.check(ctx, parts, io.Discard)
	for i := 0; i < len(parts) && err == nil; i++ {
		err = s.read(ctx, parts[i], 1, func(row item, _ Line) error {
			lines = append(append(lines, row.Key...), row.canonical()...)
			return nil
		})
	}
	return lines, err
}

// FuzzArchiveDamage overwrites part of one file. The restore then fails, or has the same rows.
func FuzzArchiveDamage(f *testing.F) {
	_, files := readPlainArchive(f)
	names := slices.Sorted(maps.Keys(files))
	for i := range uint8(len(names)) {
		f.Add(i, uint16(i)*7, []byte{0xff})
	}
	f.Fuzz(func(t *testing.T, which uint8, offset uint16, junk []byte) {
		name := names[int(which)%len(names)]
		data := bytes.Clone(files[name])
		want, err := files.restoreWith(t, name, data)
		must(t, err)
		copy(data[int(offset)%len(data):], junk)
		if got, err := files.restoreWith(t, name, data); err == nil && !bytes.Equal(got, want) {
			t.Errorf("damage to %s went unnoticed", name)
		}
	})
}

// A segment's header has no checksum but that of zstd, which comes after the memory for it has been taken.
func TestADamagedSizeInAHeaderTakesNoMemory(t *testing.T) {
	const claimsThreeGiB = "\x00\x00\x00\x0d" + "\x28\xb5\x2f\xfd\x80\x00" + "\x00\x00\x00\xc0" + "\x01\x00\x00"
	if err := decodeHeader(strings.NewReader(claimsThreeGiB), new(header)); !errors.Is(err, zstd.ErrDecoderSizeExceeded) {
		t.Errorf("got %v", err)
	}
}

// FuzzSegment gives a segment any header and entries, under right checksums. A restore may fail, but not crash.
func FuzzSegment(f *testing.F) {
	a, files := readPlainArchive(f)
	const segments = 3
	for number := range segmentNumber(segments) {
		h, entries, err := a.readSegment(f.Context(), 0, number+1, withEntries)
		must(f, err)
		text, err := json.Marshal(h)
		must(f, err)
		f.Add(uint8(number), text, entries)
	}
	f.Fuzz(func(t *testing.T, which uint8, text, entries []byte) {
		var h header
		if json.Unmarshal(text, &h) == nil {
			_, _ = files.restoreWith(t, segmentName(0, segmentNumber(which%segments+1)), encodeSegment(h, entries))
		}
	})
}

// FuzzManifest gives a backup any manifest, under a right checksum. A restore may fail, but not crash.
func FuzzManifest(f *testing.F) {
	a, files := readPlainArchive(f)
	s, err := Origin{Store: a.store}.open(f.Context(), noCut)
	must(f, err)
	s.manifest.Finished = a.Started
	f.Add(s.manifest.encode())
	f.Fuzz(func(t *testing.T, text []byte) {
		var m Manifest
		if json.Unmarshal(text, &m) == nil {
			_, _ = files.restoreWith(t, manifestName, m.encode())
		}
	})
}
