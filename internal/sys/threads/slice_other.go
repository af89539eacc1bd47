//go:build !linux

package threads

func shortenSlices() {}
