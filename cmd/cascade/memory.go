package main

import (
	"log/slog"

	"github.com/dustin/go-humanize"

	"github.com/cascade-kv/cascade/internal/server/node"
	"github.com/cascade-kv/cascade/internal/sys/machine"
)

// fitMemory returns the --memory of each of some processes that share the limits. Zero is the fixed
// default. A limit that other containers share can only lower that.
func fitMemory(given int64, processes int, limits machine.MemoryLimits, log *slog.Logger) int64 {
	share := limits.Share(processes)
	sizes := log.With("memory", humanize.IBytes(uint64(share)), "limit", humanize.IBytes(uint64(limits.Least)))
	switch {
	case share == 0:
	case given > limits.Least/int64(processes):
		sizes.Warn("--memory is lowered, because the kernel would kill a process that used it", "given", humanize.IBytes(uint64(given)))
		return share
	case given == 0 && (limits.Own > 0 || share < node.DefaultMemory):
		sizes.Info("memory follows the container's limit")
		return share
	}
	return given
}
