package state

// A restore writes each shard's rows in the order of their stored keys. A flush gives such a run of rows
// a file of its own. That overlaps no earlier one, so Pebble puts it in its lowest level, and no
// compaction rewrites it. See journal/restore-by-group.md.

const (
	minRunBytes = 1 << 20
	// runKeys tags or plain keys in a row do not come in order by chance. A run may have several such
	// stretches, since a batch that is repeated comes late.
	runKeys = 16
)

// isRun reports that a large table got its rows in order. It takes the table's sorted plain rows and tags.
func (t *table) isRun(plain, tags []keyedRef) bool {
	keys, misplaced := len(plain)+len(tags), 0
	for _, sorted := range [...][]keyedRef{plain, tags} {
		for i := 1; i < len(sorted); i++ {
			if sorted[i].ref < sorted[i-1].ref {
				misplaced++
			}
		}
	}
	return t.bytes >= minRunBytes && t.erasures == 0 && keys >= runKeys*(misplaced+1)
}

// cutForRun ends a part before or after a shard's rows. No range tombstone crosses either place.
func (f *staging) cutForRun() {
	f.hasRun = true
	_ = f.finish()
}
