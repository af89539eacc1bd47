package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/shard"
)

// encoder turns lines into a file's bytes. Close writes out all that it holds.
type encoder interface {
	io.WriteCloser
	Reset(io.Writer)
}

type plain struct{ *bufio.Writer }

func newPlain() encoder      { return plain{bufio.NewWriterSize(nil, ioBufferBytes)} }
func (p plain) Close() error { return p.Flush() }

func newCompressor() encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1)) // These options are valid.
	return e
}

// tally counts the shards and rows that a backup or an export has read.
type tally struct{ shards, rows atomic.Int64 }

func (t *tally) count(p *Part) {
	t.shards.Add(1)
	t.rows.Add(p.Rows)
}

func (c *Cluster) reportReading(t *tally, shards int) (stop func()) {
	return report(c.progress, func() string {
		return fmt.Sprintf("read %d of %d shards, %d rows", t.shards.Load(), shards, t.rows.Load())
	})
}

// dump is a rowSink that writes lines.
type dump struct {
	restart func() (io.Writer, error) // Drops what was written, and returns where to write anew.
	out     encoder
	tally   *tally
	preface []byte

	digest *digest
	rows   int64
	line   []byte
}

// overwriting returns a restart that replaces a file's bytes from start on.
func overwriting(file *os.File, start int64) func() (io.Writer, error) {
	return func() (io.Writer, error) { return io.NewOffsetWriter(file, start), file.Truncate(start) }
}

func (d *dump) begin() error {
	d.tally.rows.Add(-d.rows)
	d.rows, d.digest = 0, newDigest()
	file, err := d.restart()
	if file = io.MultiWriter(file, d.digest); err == nil && d.preface != nil {
		_, err = file.Write(d.preface)
	}
	d.out.Reset(file)
	return err
}

func (d *dump) add(row item) error {
	if shard.Reserved(row.Key) {
		return fmt.Errorf("the cluster holds only part of a backup, as its key %.100q shows; finish that with `cascade restore --resume`. "+
			"Deleting the key would open its shard with rows missing, so do that only if no restore made it", row.Key)
	}
	d.rows++
	d.tally.rows.Add(1)
	d.line = appendLine(d.line[:0], row)
	_, err := d.out.Write(d.line)
	return err
}

// dumpShard writes a whole shard to d's file, and does not sync it.
func (c *Cluster) dumpShard(ctx context.Context, id shard.ID, d *dump) (*Part, error) {
	from, err := c.readShard(ctx, id, d)
	if err != nil {
		return nil, err
	}
	if err := d.out.Close(); err != nil {
		return nil, err
	}
	d.tally.shards.Add(1)
	return &Part{
		Shard: id, Position: from.at.Position, Node: from.node, point: from.at,
		Rows: d.rows, Bytes: d.digest.bytes, SHA256: d.digest.sum(),
	}, nil
}

// saveShard stores a shard as a compressed file, unless the run has been replaced. Of what it is given, it needs the shard and the file.
func (c *Cluster) saveShard(
	ctx context.Context, stillLeads func(context.Context) error, store depot.Store, wanted Part, preface []byte, t *tally,
) (*Part, error) {
	var draft depot.Draft
	discard := func() {
		if draft != nil {
			draft.Discard()
		}
	}
	defer discard()
	restart := func() (_ io.Writer, err error) {
		discard()
		draft, err = store.Begin(ctx, wanted.file())
		return draft, err
	}
	part, err := c.dumpShard(ctx, wanted.Shard, &dump{restart: restart, out: newCompressor(), tally: t, preface: preface})
	if err == nil {
		err = commitUnder(ctx, stillLeads, store, wanted.file(), draft)
	}
	if err != nil {
		return nil, err
	}
	part.File = wanted.File
	return part, nil
}

// digest takes the length and the checksum of a file.
type digest struct {
	hash  hash.Hash
	bytes int64
}

func newDigest() *digest { return &digest{hash: sha256.New()} }

func (d *digest) Write(b []byte) (int, error) {
	d.bytes += int64(len(b))
	return d.hash.Write(b)
}

func (d *digest) sum() string { return hex.EncodeToString(d.hash.Sum(nil)) }

// check compares r with what was written for p.
func (p *Part) check(r io.Reader) error {
	d := newDigest()
	if _, err := io.Copy(d, r); err != nil {
		return err
	}
	return p.matches(d)
}

func (p *Part) matches(d *digest) error {
	switch {
	case d.bytes != p.Bytes:
		return fmt.Errorf("it has %d bytes, not %d", d.bytes, p.Bytes)
	case d.sum() != p.SHA256:
		return fmt.Errorf("its checksum is not %s", p.SHA256)
	}
	return nil
}

// errUnfinished marks a failure that left work from which a run can resume.
var errUnfinished = errors.New("run it again with --resume to go on")

func unfinished(err error) error { return fmt.Errorf("%w; %w", err, errUnfinished) }
