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

// ChangedBy reports whether an effect puts or deletes the row of one of the keys, or deletes its tag.
func (s KeySet) ChangedBy(e Effect) bool {
	return (e.Kind == Put || e.Kind == Delete) && s.keys[string(e.Key)] || e.Kind == DeleteTag && len(e.Key) > 0 && s.tags[string(e.Key)]
}
