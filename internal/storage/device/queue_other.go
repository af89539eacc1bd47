//go:build !linux

package device

// Fetch does nothing on this system.
func Fetch(Stretch) {}

// AskFor does nothing on this system.
func AskFor([]Stretch) {}
