// Package formats holds only tests. They keep a small cluster, its backup and its archive from each
// set of formats, and check that this version reads them whole and leaves a newer
// folder alone. docs/storage.md says how to add one.
package formats

//go:generate go test -count 1 -run TestGenerate -generate
