package shard

import "slices"

// Bytes returns the size of the write's keys and values.
func (w *Write) Bytes() (size int) {
	for i := range w.Ops {
		size += len(w.Ops[i].Key) + len(w.Ops[i].Value)
	}
	return size
}

// Clone returns a write that shares no memory with w.
func (w *Write) Clone() *Write {
	room := make([]byte, 0, w.Bytes())
	keep := func(b []byte) []byte {
		room = append(room, b...)
		return slices.Clip(room[len(room)-len(b):])
	}
	own := *w
	own.Ops, own.Parts = slices.Clone(w.Ops), slices.Clone(w.Parts)
	for i := range own.Ops {
		op := &own.Ops[i]
		op.Key, op.Value = keep(op.Key), keep(op.Value)
	}
	return &own
}
