// Package formats holds only tests. They check that this version reads the data of every release whole, and leaves a
// newer folder alone.
//
// The folder's own files, the log, the state and a backup each carry a format number. A node checks its three before it
// writes anything, so an older version that is started on an upgraded folder leaves every byte as it was.
//
// internal/lab/formats/testdata keeps a three-node cluster, its backup and its archive for each release and each set of
// numbers and feature level, with some rows in the state and some only in the log. The tests start each cluster, restore each backup and
// archive, and compare every row, member, home and kept reply. To change a format, raise its number, keep the code that
// reads the old one, and add a fixture beside the others:
//
//	go generate ./internal/lab/formats
//	go test ./internal/lab/formats -run TestGenerate -generate -release /path/to/cascade-COMMIT   # for a release
package formats

//go:generate go test -count 1 -run TestGenerate -generate
