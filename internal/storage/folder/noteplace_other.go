//go:build !linux

package folder

import "errors"

func checkInMemory(string) error { return errors.New("only Linux has a place in memory for it") }
