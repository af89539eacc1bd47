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

// SaveIntents replaces the intents durably.
func (f *Folder) SaveIntents(intents Intents) error {
	return saveByShard(f, intentsName, intents, shard.Intent.Equal)
}
