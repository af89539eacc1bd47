package folder

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/zeebo/xxh3"
)

// A unit of systemd and a start by hand keep their notes in different places. Each has to void
// those of the other (S10), so the place in shared memory has a link to each of the rest.

const placeLinkSuffix = ".place"

// voidNotesElsewhere does what it can. Another place may be read-only here, and keeping no note would not help.
func (f *Folder) voidNotesElsewhere(own identity) {
	for _, place := range meetOtherPlaces(notePlace()) {
		_ = f.voidOtherNotes(place, own)
		_ = place.Close()
	}
}

// meetOtherPlaces leaves a link to a run's own place, and opens the user's other places that it can reach.
// It removes the links to those that are gone.
func meetOtherPlaces(own string) (others []*os.Root) {
	common, err := openNotePlace(notePlaceIn(sharedMemory))
	if err != nil {
		return nil
	}
	entries, _ := os.ReadDir(common.Name())
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), placeLinkSuffix) {
			continue
		}
		link := filepath.Join(common.Name(), entry.Name())
		path, err := os.Readlink(link)
		if err != nil || path == own {
			continue
		}
		if _, err := os.Lstat(path); errors.Is(err, os.ErrNotExist) {
			_ = os.Remove(link)
		} else if other, err := openNotePlace(path); err == nil {
			others = append(others, other)
		}
	}
	if own == common.Name() {
		_ = common.Close()
		return others
	}
	if path, err := filepath.Abs(own); err == nil { // The link is usually there already.
		_ = os.Symlink(path, filepath.Join(common.Name(), fmt.Sprintf("%016x%s", xxh3.HashString(path), placeLinkSuffix)))
	}
	return append(others, common)
}
