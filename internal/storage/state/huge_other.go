//go:build !linux

package state

func adviseHugePages([]byte) []byte { return nil }

func populate([]byte) {}

func collapse([]byte) {}
