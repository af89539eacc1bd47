package devcluster

import "github.com/prometheus/procfs"

// A share of ampleShare covers a node's default, and none is below leastShare.
const (
	ampleShare = 768 << 20
	leastShare = 16 << 20
)

// memoryShare returns each node's memory where the default would be too much for
// this machine, and otherwise zero. The nodes together get half of it.
func memoryShare(nodes int) int64 {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	info, err := fs.Meminfo()
	if err != nil || info.MemTotalBytes == nil {
		return 0
	}
	if share := int64(*info.MemTotalBytes) / 2 / int64(nodes); share < ampleShare {
		return max(share, leastShare)
	}
	return 0
}
