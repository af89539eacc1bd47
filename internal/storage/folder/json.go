package folder

import (
	"encoding/json"
)

// loadOptional returns what saveJSON last saved, or the zero value if that is missing or damaged.
func loadOptional[T any](f *Folder, name string, maxBytes int64) (none T, err error) {
	var value T
	text, err := f.readOptional(name, maxBytes)
	if err != nil || json.Unmarshal(text, &value) != nil {
		return none, f.explain(err)
	}
	return value, nil
}

func saveJSON[T any](f *Folder, name string, value T) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return f.save(name, text, new([]byte))
}
