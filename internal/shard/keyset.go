package shard

// KeySet is some keys, as the effects in a log would name them.
type KeySet struct{ keys, tags map[string]bool }

// NewKeySet returns the set of these keys.
func NewKeySet(keys [][]byte) KeySet {
	s := KeySet{keys: make(map[string]bool, len(keys)), tags: map[string]bool{}}
	for _, key := range keys {
		s.keys[string(key)], s.tags[string(Tag(key))] = true, true
	}
	return s
}

// ChangedBy reports whether an effect changes the row of one of the keys, or deletes its tag.
func (s KeySet) ChangedBy(e Effect) bool {
	return e.Kind.OfRow() && s.keys[string(e.Key)] || e.Kind == DeleteTag && len(e.Key) > 0 && s.tags[string(e.Key)]
}

// Changes is what some entries do to the rows of a shard.
type Changes struct {
	written     KeySet
	deletedTags map[string]bool
}

// ChangesOf keeps none of the entries' bytes.
func ChangesOf(entries []Entry) Changes {
	var keys [][]byte
	deleted := map[string]bool{}
	for _, entry := range entries {
		for e := range entry.Effects() {
			if e.Kind == DeleteTag && len(e.Key) > 0 {
				deleted[string(e.Key)] = true
			} else if e.Kind.OfRow() {
				keys = append(keys, e.Key)
			}
		}
	}
	return Changes{NewKeySet(keys), deleted}
}

// HasKey reports that a key's row or its collection may have changed.
func (c Changes) HasKey(key []byte) bool {
	return c.written.keys[string(key)] || c.deletedTags[string(Tag(key))]
}

// HasTag reports that a key with this tag may have.
func (c Changes) HasTag(tag []byte) bool {
	return c.written.tags[string(tag)] || c.deletedTags[string(tag)]
}
