package folder

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// ErrWentBack reports a folder whose log lacks what this machine remembers to have synced there.
var ErrWentBack = errors.New("its log ends before the point that an earlier run had synced, so it was restored from a snapshot")

// note is a file in the kernel's memory that says how far a folder's log has been synced. It outlives a
// killed process, does not go back with a restored volume, and ends with the power. So where
// there is one, it tells a whole disk from a restored one (S9).
type note struct {
	mu   sync.Mutex
	file *os.File // Nil if the folder has no note.
	noteHead
}

// noteHead is the start of a note. The folder's path follows it.
type noteHead struct {
	Synced replica.Mark // Raised before anything below it is acknowledged.
	// Every run of the folder from First to Last has kept this note. Last is noted before the folder
	// records it, so the folder's boots may end with Previous.
	First, Previous, Last shard.BootID
	Folder                identity
	Self                  identity // A copy of a note may be out of date, and has another.
	// Intents is of the last file that was saved, and NextIntents of one that may be taking its place (S10).
	Intents, NextIntents intentsDigest
	// Presence shows a machine that was resumed from a snapshot, which takes the note back with the disk (S19).
	Presence clock.Presence
}

// intentsDigest stands for the contents of the file of intents. A missing or damaged one counts as empty.
type intentsDigest uint64

func digestIntents(text []byte) intentsDigest { return intentsDigest(xxh3.Hash(text)) }

// OpenNote compares a log that has just been opened, and ended at a mark, with the folder's note.
// The call comes before NewBoot. If the folder has gone back, its boots are erased, and Distrusted says so.
// Where no note can be kept, missing says why. That is safe, since Whole then vouches for nothing.
func (f *Folder) OpenNote(end replica.Mark, now clock.Presence) (missing, err error) {
	text, err := f.readOptional(intentsName, maxIntentsBytes)
	if err != nil {
		return nil, f.explain(err)
	}
	file, head, missing := f.claimNote()
	if missing != nil {
		return missing, nil
	}
	if f.lastBoot() != 0 && end < head.Synced { // The snapshot may be older than every boot of the note.
		f.distrust = ErrWentBack
		if err := f.EraseBoots(); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	// A run that kept no note, as on another machine, may have written an old log past the noted mark.
	if last := f.lastBoot(); last != head.Last && last != head.Previous || !f.Verified(head.First) || !now.Continues(head.Presence) {
		head.First = 0
	}
	intents := digestIntents(text)
	if intents != head.Intents && intents != head.NextIntents {
		head.First = 0
	}
	head.Synced, head.Presence, head.Intents, head.NextIntents = end, now, intents, intents
	f.note.mu.Lock()
	defer f.note.mu.Unlock()
	f.note.file, f.note.noteHead = file, head
	return nil, f.note.save()
}

func (f *Folder) lastBoot() shard.BootID {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.boots) == 0 {
		return 0
	}
	return f.boots[len(f.boots)-1].Boot
}

// noteBoot comes before the folder records a boot.
func (f *Folder) noteBoot(boot shard.BootID) error {
	n := &f.note
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.file == nil {
		return nil
	}
	if !f.Verified(n.First) {
		n.First = boot
	}
	n.Previous, n.Last = f.lastBoot(), boot
	return n.save()
}

// NoteSynced records that the log is durable up to a mark. Nothing below that may be acknowledged before it has succeeded.
func (f *Folder) NoteSynced(mark replica.Mark) error {
	n := &f.note
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.file == nil || mark <= n.Synced {
		return nil
	}
	n.Synced = mark
	return n.save()
}

// NotePresence records that the machine has lost nothing up to this Presence. With the zero one, the note proves nothing to the next run.
func (f *Folder) NotePresence(p clock.Presence) error {
	return f.note.change(func(head *noteHead) { head.Presence = p })
}

// noteSavingIntents comes before the file is replaced, so that a kill leaves the proof with either one.
func (f *Folder) noteSavingIntents(text []byte) error {
	next := digestIntents(text)
	return f.note.change(func(head *noteHead) { head.NextIntents = next })
}

// noteSavedIntents comes before the node testifies to them.
func (f *Folder) noteSavedIntents() error {
	return f.note.change(func(head *noteHead) { head.Intents = head.NextIntents })
}

func (n *note) change(edit func(*noteHead)) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.file == nil {
		return nil
	}
	edit(&n.noteHead)
	return n.save()
}

// Whole reports that the machine has run on since a boot, and that the folder has all entries and intents that were synced from then on.
func (f *Folder) Whole(boot shard.BootID) bool {
	f.note.mu.Lock()
	first := f.note.First
	f.note.mu.Unlock()
	if !f.Verified(first) {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	index := func(id shard.BootID) int {
		return slices.IndexFunc(f.boots, func(b bootRecord) bool { return b.Boot == id })
	}
	return index(boot) >= max(index(first), 0) // The ring may have dropped the first.
}

// save is one write within one page, so a kill cannot tear it.
func (n *note) save() error {
	var head [noteHeadBytes]byte
	for i, field := range [...]uint64{
		uint64(n.Synced), uint64(n.First), uint64(n.Previous), uint64(n.Last), uint64(n.Folder), uint64(n.Self),
		uint64(n.Intents), uint64(n.NextIntents), uint64(n.Presence.WallLead), uint64(n.Presence.Resumes),
	} {
		binary.LittleEndian.PutUint64(head[8*i:], field)
	}
	if _, err := n.file.WriteAt(head[:], 0); err != nil {
		return fmt.Errorf("note how far the log is synced: %w", err)
	}
	return nil
}

const noteHeadBytes = 80

// close leaves the note for the next run.
func (n *note) close() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.file == nil {
		return nil
	}
	return n.file.Close()
}
