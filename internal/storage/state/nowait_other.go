//go:build !linux || race

package state

const readsCached = false

func readCached(uintptr, []byte, int64) cachedRead { return cannotTell }
