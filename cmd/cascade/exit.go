package main

import (
	"errors"

	"github.com/cascade-kv/cascade"
)

// Exit codes that a script can act on. Any other failure exits with 1.
const (
	exitAbsent   = 2
	exitConflict = 3
	exitUnknown  = 4
	exitOutage   = 5
)

var (
	errAbsent = errors.New("no such key")
	errOutage = errors.New("some shards refuse requests")
)

func exitCode(err error) int {
	switch {
	case errors.Is(err, errAbsent):
		return exitAbsent
	case errors.Is(err, cascade.ErrConflict):
		return exitConflict
	case errors.Is(err, cascade.ErrUnknown):
		return exitUnknown
	case errors.Is(err, errOutage):
		return exitOutage
	}
	return 1
}
