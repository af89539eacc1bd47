package control

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// privateFile gives a secret a path. It is in memory, so it needs no disk and ends with the process.
type privateFile struct {
	path string
	file *os.File
}

func newPrivateFile(content string) (privateFile, error) {
	fd, err := unix.MemfdCreate("credentials", unix.MFD_CLOEXEC)
	if err != nil {
		return privateFile{}, fmt.Errorf("copy the credentials: %w", err)
	}
	f := privateFile{fmt.Sprint("/proc/self/fd/", fd), os.NewFile(uintptr(fd), "credentials")}
	if _, err := f.file.WriteString(content); err != nil {
		return privateFile{}, errors.Join(err, f.file.Close())
	}
	return f, nil
}

// replace changes the content at once.
func (f privateFile) replace(content string) error {
	next, err := newPrivateFile(content)
	if err != nil {
		return err
	}
	defer next.close()
	return unix.Dup3(int(next.file.Fd()), int(f.file.Fd()), unix.O_CLOEXEC)
}

func (f privateFile) close() { _ = f.file.Close() }
