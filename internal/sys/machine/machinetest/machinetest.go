// Package machinetest mocks the files in which Linux shows a process its cgroups.
package machinetest

import (
	"io/fs"
	"os"
	"testing"
	"testing/fstest"
)

// Version2 is the line of mountinfo for the usual mount of cgroups.
const Version2 = "30 25 0:26 / /sys/fs/cgroup rw,nosuid - cgroup2 cgroup2 rw\n"

// Root returns a folder for machine.RootVariable. The limits are files below /sys/fs/cgroup.
func Root(t testing.TB, cgroup, mountinfo string, limits map[string]string) string {
	t.Helper()
	root, files := t.TempDir(), fstest.MapFS{
		"proc/self":        {Data: []byte("1"), Mode: fs.ModeSymlink},
		"proc/1/cgroup":    {Data: []byte(cgroup)},
		"proc/1/mountinfo": {Data: []byte(mountinfo)},
	}
	for name, limit := range limits {
		files["sys/fs/cgroup/"+name] = &fstest.MapFile{Data: []byte(limit + "\n")}
	}
	if err := os.CopyFS(root, files); err != nil {
		t.Fatal(err)
	}
	return root
}
