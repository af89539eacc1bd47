package placement

import (
	"bytes"
	"encoding/json"
	"testing"
)

// FuzzLayout requires that a layout which has been read, as from a node's folder, survives being saved.
func FuzzLayout(f *testing.F) {
	sound, err := json.Marshal(mustPlan(f, Spec{Shards: 2, Followers: 1}, planFleet(4, 2, 1)))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(sound)
	f.Fuzz(func(t *testing.T, text []byte) {
		var first, second Layout
		if json.Unmarshal(text, &first) != nil {
			return
		}
		saved, saveErr := json.Marshal(first)
		readErr := json.Unmarshal(saved, &second)
		if again, _ := json.Marshal(second); saveErr != nil || readErr != nil || !bytes.Equal(again, saved) {
			t.Errorf("%s became %s: %v, %v", saved, again, saveErr, readErr)
		}
	})
}
