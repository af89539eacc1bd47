//go:build !linux

package threads

func giveWay(bool) {}
