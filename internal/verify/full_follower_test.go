//go:build faults

package verify_test

import (
	"path/filepath"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/verify/check"
	"github.com/cascade-kv/cascade/internal/verify/history"
)

// aFullFollowerMissedTheDeletes reports that a failed run has met an open bug, and nothing else. A node ran out
// of room and was fed no more, so the deletes did not free it. Every other assertion and check holds.
func aFullFollowerMissedTheDeletes(failure error) bool {
	if !onlyWaited(failure) {
		return false
	}
	_, dir, _ := strings.Cut(failure.Error(), " are kept in ")
	h, err := history.Read(filepath.Join(dir, "history"))
	if err != nil {
		return false
	}
	broken := slices.IndexFunc(h.Events, func(e history.Event) bool {
		return strings.HasPrefix(e.Text, "deletes bring the space") && strings.Contains(e.Failure, "no parent will feed it")
	})
	if broken < 0 || !loggedBetween(dir, "the disk has run out of room", h.Began, h.Began.Add(h.Events[broken].End)) {
		return false
	}
	h.Events[broken].Failure = ""
	checker := check.New(check.DefaultLimits())
	return checker.Add(h) == nil && checker.Verdict().Held()
}
