package shard

// noVersion is one that no key has, and that no Redis client can name.
const noVersion Position = 1 << 63

// Inquiry returns a write that only asks whether the shard of a key remembers a request id. It fails as RequestReused if
// so, and otherwise as ConditionFailed. Before Level4, a primary may log a repeat of it, which then takes the id.
func Inquiry(id RequestID, key []byte) Write {
	return Write{ID: id, Ops: []Op{{Kind: OpCheck, Key: key, If: IfVersion, Version: noVersion}}}
}

// LogsFailure reports that w gets an entry even if it fails. No attempt at an Inquiry can succeed, so none has to be barred.
func (w *Write) LogsFailure() bool {
	return w.Repeat && (len(w.Ops) != 1 || w.Ops[0].Kind != OpCheck || w.Ops[0].If != IfVersion || w.Ops[0].Version != noVersion)
}
