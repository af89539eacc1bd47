package folder

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	intentsName     = "intents"
	maxIntentsBytes = 64 << 20
)

// Intents holds the last swap of each shard that a node has witnessed (S10).
type Intents map[shard.ID]shard.Intent

// LoadIntents returns what was last saved, and reports whether damage has lost that.
// A node that has witnessed no swap has no such file.
func (f *Folder) LoadIntents() (intents Intents, lost bool, err error) {
	intents = Intents{}
	text, err := f.readSealed(intentsName, maxIntentsBytes)
	switch {
	case IsDamage(err):
		return intents, !errors.Is(err, os.ErrNotExist), nil
	case err == nil:
		err = json.Unmarshal(text, &intents)
	}
	return intents, false, f.explain(err)
}

// IntentFile saves a node's intents. A failover of many shards saves hundreds of times, so only
// what has changed is encoded again. It needs a single caller.
type IntentFile struct {
	folder *Folder
	table  shardTable[shard.Intent]
}

// IntentFile goes on from what LoadIntents has returned.
func (f *Folder) IntentFile(saved Intents) *IntentFile {
	file := &IntentFile{folder: f}
	file.table.update(saved)
	return file
}

// Save replaces the intents of some shards durably.
func (i *IntentFile) Save(changed Intents) error {
	i.table.update(changed)
	text := i.table.text()
	if err := i.folder.noteSavingIntents(text); err != nil {
		return err
	}
	if err := i.folder.save(intentsName, text, new([]byte)); err != nil {
		return err
	}
	return i.folder.noteSavedIntents()
}
