// Package version says which build this is.
package version

import "runtime/debug"

// Number returns the module version that Go derived from the tag or the commit,
// or "(devel)" for a build that has none.
func Number() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
