//go:build !linux

package checkpoint

import "os"

// awaitEmpty does nothing, since only Linux tells a pipe's writer how much is unread.
func awaitEmpty(*os.File) error { return nil }
