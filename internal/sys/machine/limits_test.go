package machine

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/sys/machine/machinetest"
)

func TestMemoryLimitsAreFound(t *testing.T) {
	const v2, none = machinetest.Version2, "9223372036854771712"
	v1 := func(root string) string {
		return "31 25 0:27 / /sys/fs/cgroup/cpu rw - cgroup cgroup rw,cpu\n32 25 0:28 " + root + " /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory\n"
	}
	type files = map[string]string
	for name, c := range map[string]struct {
		cgroup, mounts string
		limits         files
		want           MemoryLimits
	}{
		"a container":           {"0::/\n", v2, files{"memory.max": "500"}, MemoryLimits{500, 500}},
		"no limit":              {"0::/\n", v2, files{"memory.max": "max"}, MemoryLimits{}},
		"a unit, a small slice": {"0::/a/b\n", v2, files{"a/b/memory.max": "500", "a/memory.max": "300"}, MemoryLimits{500, 300}},
		"only a shared limit":   {"0::/a/b\n", v2, files{"a/b/memory.max": "max", "a/memory.max": "900"}, MemoryLimits{0, 900}},
		"outside the mount":     {"4:memory:/other\n", v1("/docker/x"), files{"memory/memory.limit_in_bytes": "500"}, MemoryLimits{}},
		"version 1":             {"4:memory:/docker/x\n", v1("/docker/x"), files{"memory/memory.limit_in_bytes": "500"}, MemoryLimits{500, 500}},
		"version 1, no limit":   {"4:memory:/\n", v1("/"), files{"memory/memory.limit_in_bytes": none}, MemoryLimits{}},
		"both versions":         {"4:memory:/x\n0::/x\n", v2 + v1("/"), files{"memory/x/memory.limit_in_bytes": "500"}, MemoryLimits{500, 500}},
		"no cgroups":            {},
	} {
		t.Setenv(RootVariable, machinetest.Root(t, c.cgroup, c.mounts, c.limits))
		if got := Memory(); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
