package backup

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"

	"github.com/cascade-kv/cascade/internal/admin/depot"
)

// blockBytes of a file are held in memory until their checksum has passed.
const blockBytes = 4 << 20

// blockSums has the SHA-256 of each block of a file.
type blockSums [][sha256.Size]byte

// checkPart reads a part's file. If that is whole, it returns what a second reading can be checked against.
func checkPart(ctx context.Context, store depot.Store, p *Part) (sums blockSums, err error) {
	err = depot.Read(ctx, store, p.file(), func(file io.Reader) error {
		sums = nil
		for whole := newDigest(); ; {
			block := sha256.New()
			if n, err := io.Copy(io.MultiWriter(whole, block), io.LimitReader(file, blockBytes)); err != nil {
				return err
			} else if n == 0 {
				return p.matches(whole)
			}
			sums = append(sums, [sha256.Size]byte(block.Sum(nil)))
		}
	})
	if err != nil {
		return nil, err
	}
	return sums, nil
}

// checkedFile reads a file again, and gives out only the very bytes that checkPart has passed.
type checkedFile struct {
	ctx   context.Context
	store depot.Store
	part  *Part
	sums  blockSums // Of the blocks from offset on.

	file   io.ReadCloser
	offset int64
	buffer []byte
	passed []byte
}

func (f *checkedFile) Read(b []byte) (int, error) {
	if len(f.passed) == 0 {
		if len(f.sums) == 0 {
			return 0, io.EOF
		}
		if f.readBlock() != nil { // Only the download may have been bad.
			f.close()
			if err := f.readBlock(); err != nil {
				return 0, err
			}
		}
	}
	n := copy(b, f.passed)
	f.passed = f.passed[n:]
	return n, nil
}

func (f *checkedFile) readBlock() error {
	if f.file == nil {
		file, err := f.store.Open(f.ctx, f.part.file())
		if err != nil {
			return err
		}
		f.file, f.buffer = file, make([]byte, min(blockBytes, f.part.Bytes))
		if _, err := io.CopyN(io.Discard, file, f.offset); err != nil {
			return err
		}
	}
	block := f.buffer[:min(blockBytes, f.part.Bytes-f.offset)]
	if _, err := io.ReadFull(f.file, block); err != nil {
		return err
	}
	if sha256.Sum256(block) != f.sums[0] {
		return fmt.Errorf("the file %w: it has changed since it was checked", depot.ErrDamaged)
	}
	f.passed, f.sums, f.offset = block, f.sums[1:], f.offset+int64(len(block))
	return nil
}

func (f *checkedFile) close() {
	if f.file != nil {
		f.file.Close()
		f.file = nil
	}
}
