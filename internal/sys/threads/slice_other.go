//go:build !linux

package threads

import "time"

func schedule(_, _ manner) {}

func hasUsualPolicy() bool { return false }

func queued() time.Duration { return 0 }

func allowedProcessors() []int64 { return nil }

func readProcFile(string, []byte) []byte { return nil }
