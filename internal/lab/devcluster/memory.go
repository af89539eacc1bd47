package devcluster

import (
	"cmp"
	"strconv"

	"github.com/prometheus/procfs"

	"github.com/cascade-kv/cascade/internal/sys/machine"
)

// A share of ampleShare is a node's default outside a container, and none is below leastShare.
const (
	ampleShare = 768 << 20
	leastShare = 16 << 20
)

// memoryShare returns each node's memory where the default would be too much, and otherwise zero. The nodes together
// get at most half of the machine, or of a container, which each of them would take for its own.
func memoryShare(nodes int) int64 {
	limit := machine.Memory().Least
	total := cmp.Or(machineMemory(), limit)
	share := min(total, cmp.Or(limit, total)) / 2 / int64(nodes)
	if total == 0 || limit == 0 && share >= ampleShare {
		return 0
	}
	return min(max(share, leastShare), ampleShare)
}

// gatewayMemory returns a gateway's --memory, so that it does not take a container for its own either, or "".
func gatewayMemory() string {
	if machine.Memory().Share(1) <= ampleShare {
		return ""
	}
	return strconv.Itoa(ampleShare)
}

// machineMemory is zero if the system does not tell.
func machineMemory() int64 {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	info, err := fs.Meminfo()
	if err != nil || info.MemTotalBytes == nil {
		return 0
	}
	return int64(*info.MemTotalBytes)
}
