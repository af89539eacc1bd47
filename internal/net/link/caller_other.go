//go:build !linux && !darwin

package link

// askKernel needs Linux or macOS.
func askKernel(int) Caller { return Caller{} }

func unreadIn(int) int { return 0 }

func promptKernel(int) int { return 0 }
