//go:build !linux

package heap

func residentBytes() int64 { return 0 }
