package machine

import (
	"cmp"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// Processors is how many the process could use at its start. It keeps to a container's quota.
var Processors = min(runtime.GOMAXPROCS(0), runtime.NumCPU())

// RootVariable names, for tests, a folder with a mock of /proc and the cgroups.
const RootVariable = "CASCADE_CGROUP_ROOT"

// unlimited is below the number that version 1 of cgroups gives for no limit, and above any real one.
const unlimited = 1 << 60

// MemoryLimits are those of the process's cgroups, in bytes. Zero is none.
type MemoryLimits struct {
	Own   int64 // That of its container, or its systemd unit.
	Least int64 // The least of that one and all above it, which other containers share.
}

// Memory reads the limits. Only Linux has any.
func Memory() (limits MemoryLimits) {
	root := cmp.Or(os.Getenv(RootVariable), "/")
	mount, group, file := findMemoryCgroup(root)
	if mount == "" {
		return limits
	}
	for at := group; ; at = filepath.Dir(at) {
		text, _ := os.ReadFile(filepath.Join(root, mount, at, file))
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil && 0 < limit && limit < unlimited {
			if limits.Least = min(limit, cmp.Or(limits.Least, limit)); at == group {
				limits.Own = limit
			}
		}
		if at == "." {
			return limits
		}
	}
}

// Share returns what each of some processes may use, or zero without a limit. A quarter
// is left for the page cache, the sockets' buffers and bursts, which the kernel counts too.
func (l MemoryLimits) Share(processes int) int64 { return l.Least / 4 * 3 / int64(processes) }

// findMemoryCgroup returns where the memory controller is mounted, the process's folder below that, and the name of a limit's file.
func findMemoryCgroup(root string) (mount, group, file string) {
	proc, err := procfs.NewFS(filepath.Join(root, "proc"))
	if err != nil {
		return "", "", ""
	}
	self, err := proc.Self()
	if err != nil {
		return "", "", ""
	}
	groups, _ := self.Cgroups()
	mounts, _ := self.MountInfo()
	kind, file := "cgroup", "memory.limit_in_bytes" // A system with both versions has the controller in the first.
	i := slices.IndexFunc(groups, func(g procfs.Cgroup) bool { return slices.Contains(g.Controllers, "memory") })
	if i < 0 {
		kind, file, i = "cgroup2", "memory.max", slices.IndexFunc(groups, func(g procfs.Cgroup) bool { return g.HierarchyID == 0 })
	}
	for _, m := range mounts {
		if _, controls := m.SuperOptions["memory"]; i < 0 || m.FSType != kind || kind == "cgroup" && !controls {
			continue
		}
		if group, err := filepath.Rel(m.Root, groups[i].Path); err == nil && filepath.IsLocal(group) {
			return m.MountPoint, group, file
		}
	}
	return "", "", ""
}

// Resident returns the process's resident size, or without /proc what Go has mapped.
func Resident() uint64 {
	if self, err := procfs.Self(); err == nil {
		if stat, err := self.Stat(); err == nil {
			return uint64(stat.ResidentMemory())
		}
	}
	sample := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
