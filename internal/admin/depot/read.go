package depot

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
)

// ErrDamaged marks a file that was read without a failure, and is not what was written.
var ErrDamaged = errors.New("is damaged")

// IsLost reports that a file is damaged or absent, and not just out of reach.
func IsLost(err error) bool { return errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) }

// Read gives a file to check, which fails if it is not what was written. It then gets
// the file once more, since only the download may have been bad.
func Read(ctx context.Context, s Store, name string, check func(io.Reader) error) (err error) {
	for range 2 {
		var file io.ReadCloser
		if file, err = s.Open(ctx, name); err != nil {
			return err
		}
		watched := &watchedReader{Reader: file}
		err = check(watched)
		if file.Close(); err == nil {
			return nil
		}
		err = cmp.Or(ctx.Err(), watched.failure, fmt.Errorf("%s %w: %w", Path(s, name), ErrDamaged, err))
	}
	return err
}

// Holds reports whether a file has just these bytes. That tells a write whose answer was lost from another run's.
func Holds(ctx context.Context, s Store, name string, data []byte) (bool, error) {
	err := Read(ctx, s, name, func(file io.Reader) error {
		if found, err := io.ReadAll(file); err != nil || !bytes.Equal(found, data) {
			return cmp.Or(err, fs.ErrExist)
		}
		return nil
	})
	if errors.Is(err, ErrDamaged) {
		return false, nil
	}
	return err == nil, err
}

// watchedReader keeps a failure of the storage, which a decoder would report as bad input.
type watchedReader struct {
	io.Reader
	failure error
}

func (w *watchedReader) Read(b []byte) (int, error) {
	n, err := w.Reader.Read(b)
	if _, failed := errors.AsType[*fs.PathError](err); failed {
		w.failure = err
	}
	return n, err
}
