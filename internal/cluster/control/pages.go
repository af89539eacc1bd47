package control

import (
	"encoding/binary"
	"fmt"
	"io"

	"go.etcd.io/bbolt"
)

// The pages of the database have no checksums, and bbolt follows what they say. A branch that leads back to
// itself, or a value of gigabytes, would take all memory before any error. So their links and sizes are checked first.
//
// A page is a pageHead, and then an element for each of its children or keys. These are from bbolt's page.go.
type (
	pageNumber uint64

	pageHead struct {
		Number       pageNumber
		Kind, Count  uint16
		FurtherPages uint32
	}
	branchElement struct {
		Offset, KeyBytes uint32
		Child            pageNumber
	}
	leafElement struct{ Flags, Offset, KeyBytes, ValueBytes uint32 }
)

const branchPage, leafPage = 1, 2

// pageWalk visits the pages of a database's buckets, each once.
type pageWalk struct {
	file                 io.ReaderAt
	fileBytes, pageBytes int64
	seen                 map[pageNumber]bool
}

// checkPages fails unless the buckets are trees that lie within the file. etcd has no buckets within buckets.
func checkPages(tx *bbolt.Tx, file io.ReaderAt) error {
	w := pageWalk{file: file, fileBytes: tx.Size(), pageBytes: int64(tx.DB().Info().PageSize), seen: map[pageNumber]bool{}}
	if err := w.check(pageNumber(tx.Cursor().Bucket().Root())); err != nil {
		return err
	}
	return tx.ForEach(func(_ []byte, bucket *bbolt.Bucket) error {
		if bucket.Root() == 0 { // A small bucket lies within its parent's page.
			return nil
		}
		return w.check(pageNumber(bucket.Root()))
	})
}

func (w pageWalk) check(number pageNumber) error {
	damaged := func() error { return fmt.Errorf("page %d is out of place, or has a wrong size", number) }
	if w.seen[number] || number >= pageNumber(w.fileBytes/w.pageBytes) {
		return damaged()
	}
	w.seen[number] = true
	start := int64(number) * w.pageBytes
	page := io.NewSectionReader(w.file, start, w.fileBytes-start)
	var head pageHead
	if err := binary.Read(page, binary.NativeEndian, &head); err != nil {
		return err
	}
	switch {
	case head.Kind == leafPage:
		keys := make([]leafElement, head.Count)
		err := binary.Read(page, binary.NativeEndian, keys)
		for _, key := range keys {
			if int64(key.Offset)+int64(key.KeyBytes)+int64(key.ValueBytes) > page.Size() {
				return damaged()
			}
		}
		return err
	case head.Kind == branchPage && head.Count > 0:
		children := make([]branchElement, head.Count)
		err := binary.Read(page, binary.NativeEndian, children)
		for i := 0; i < len(children) && err == nil; i++ {
			err = w.check(children[i].Child)
		}
		return err
	}
	return damaged()
}
