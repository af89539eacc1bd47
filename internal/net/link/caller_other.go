//go:build !linux

package link

// askKernel needs Linux's TCP_INFO.
func askKernel(int) Caller { return Caller{} }

func unreadIn(int) int { return 0 }

func promptKernel(int) int { return 0 }
