//go:build !linux

package checkpoint

import (
	"io/fs"
	"os"
)

// awaitEmpty does nothing, since only Linux tells a pipe's writer how much is unread.
func awaitEmpty(*os.File, fs.FileMode) error { return nil }
