package backup

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/protocol/command"
)

// canonical returns a line that is the same for equal items.
func (it item) canonical() string {
	it.members = slices.SortedFunc(slices.Values(it.members), func(a, b command.Member) int { return bytes.Compare(a.Name, b.Name) })
	return string(appendLine(nil, it))
}

func TestItemsAreTheSameOnlyIfTheirLinesAre(t *testing.T) {
	var items []item
	for _, fields := range []string{
		`"value":""`, `"value":"a"`, `"value":"a","expires_at_ms":1893456000000`,
		`"type":"set","members":[{"name":"a"}]`, `"type":"set","members":[{"name":"b"}]`,
		`"type":"set","members":[{"name":"a"},{"name":"b"}]`, `"type":"set","members":[{"name":"b"},{"name":"a"}]`,
		`"type":"hash","members":[{"name":"a","value":""}]`, `"type":"hash","members":[{"name":"a","value":"1"}]`,
		`"type":"list","members":[{"place":-1,"value":"a"}]`, `"type":"zset","members":[{"name":"a","score":0}]`, `"type":"zset","members":[{"name":"a","score":"inf"}]`,
	} {
		it, err := parseLine([]byte(`{"key":"k",` + fields + `}`))
		if err != nil {
			t.Fatal(err)
		}
		items = append(items, it)
	}
	for _, a := range items {
		for _, b := range items {
			if got := sameContents(a.clone(), b); got != (a.canonical() == b.canonical()) {
				t.Errorf("got %v for %s and %s", got, a.canonical(), b.canonical())
			}
		}
	}
}
