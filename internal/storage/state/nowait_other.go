//go:build !linux || race

package state

func readCached(uintptr, []byte, int64) int { return 0 }
