package folder

import "github.com/cascade-kv/cascade/internal/shard"

// Levels returns the highest feature levels that the folder has seen.
func (f *Folder) Levels() shard.Levels {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.label.Levels
}

// RaiseLevels saves the levels in the label, unless it has them. From then on an older program refuses the folder.
func (f *Folder) RaiseLevels(to shard.Levels) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	next := f.label
	if next.Levels = next.Max(to); next == f.label {
		return nil
	}
	if err := f.saveLabel(next); err != nil {
		return f.explain(err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.label = next
	return nil
}
