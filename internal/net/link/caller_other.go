//go:build !linux

package link

// askKernel needs Linux's TCP_INFO.
func askKernel(int) Caller { return Caller{} }

func promptKernel(int) int { return 0 }
