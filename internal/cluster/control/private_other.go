//go:build !linux

package control

import (
	"errors"
	"fmt"
	"os"
)

// privateFile gives a secret a path, in a temporary file that only its owner can read.
type privateFile struct{ path string }

func newPrivateFile(content string) (privateFile, error) {
	file, err := os.CreateTemp("", "cascade-control-")
	if err != nil {
		return privateFile{}, fmt.Errorf("copy the credentials: %w", err)
	}
	_, err = file.WriteString(content)
	if err = errors.Join(err, file.Close()); err != nil {
		return privateFile{}, errors.Join(err, os.Remove(file.Name()))
	}
	return privateFile{file.Name()}, nil
}

// replace changes the content at once.
func (f privateFile) replace(content string) error {
	next, err := newPrivateFile(content)
	if err != nil {
		return err
	}
	defer next.close()
	return os.Rename(next.path, f.path)
}

func (f privateFile) close() { _ = os.Remove(f.path) }
