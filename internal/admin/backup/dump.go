package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sys/unix"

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

func (c *Cluster) reportReading(t *tally) (stop func()) {
	return report(c.progress, func() string {
		return fmt.Sprintf("read %d of %d shards, %d rows", t.shards.Load(), c.shards, t.rows.Load())
	})
}

// dump is a rowSink that replaces a file's bytes from start on.
type dump struct {
	file  *os.File
	start int64
	out   encoder
	tally *tally

	sum  hash.Hash
	rows int64
	line []byte
}

func (d *dump) begin() error {
	d.tally.rows.Add(-d.rows)
	d.rows, d.sum = 0, sha256.New()
	d.out.Reset(io.MultiWriter(d.file, d.sum))
	if err := d.file.Truncate(d.start); err != nil {
		return err
	}
	_, err := d.file.Seek(d.start, io.SeekStart)
	return err
}

func (d *dump) add(row shard.Row) error {
	if shard.Reserved(row.Key) {
		return fmt.Errorf("the cluster holds only part of a backup, as its key %.100q shows; finish that with `cascade restore --resume`, "+
			"or delete the key if no restore is under way", row.Key)
	}
	if row.Type != shard.TypeString {
		return fmt.Errorf("the key %.100q holds a collection, which this program cannot write out", row.Key)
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
	end, err := d.file.Seek(0, io.SeekCurrent)
	if err != nil {
		return nil, err
	}
	d.tally.shards.Add(1)
	return &Part{
		Shard: id, Position: from.at.Position, Node: from.node,
		Rows: d.rows, Bytes: end - d.start, SHA256: fmt.Sprintf("%x", d.sum.Sum(nil)),
	}, nil
}

// check compares r with what was written for p.
func (p *Part) check(r io.Reader) error {
	sum := sha256.New()
	switch n, err := io.Copy(sum, r); {
	case err != nil:
		return err
	case n != p.Bytes:
		return fmt.Errorf("it has %d bytes, not %d", n, p.Bytes)
	case fmt.Sprintf("%x", sum.Sum(nil)) != p.SHA256:
		return fmt.Errorf("its checksum is not %s", p.SHA256)
	}
	return nil
}

// openLocked opens a file or folder, which no other run may be writing.
func openLocked(path string, flag int) (*os.File, error) {
	file, err := os.OpenFile(path, flag, 0o600)
	if err != nil {
		return nil, err
	}
	// Some network file systems have no locks, and are still good places for a backup.
	if errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
		file.Close()
		return nil, fmt.Errorf("another run is writing %s", path)
	}
	return file, nil
}

// errUnfinished marks a failure that left work from which a run can resume.
var errUnfinished = errors.New("run it again with --resume to go on")

func unfinished(err error) error { return fmt.Errorf("%w; %w", err, errUnfinished) }
