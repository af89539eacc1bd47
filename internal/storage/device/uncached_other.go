//go:build !linux

package device

func bypassCache(uintptr) {}
