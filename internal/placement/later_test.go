package placement

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

// fieldNames lists the JSON names in a type, at any depth.
func fieldNames(t reflect.Type) (names []string) {
	switch t.Kind() {
	case reflect.Slice, reflect.Map, reflect.Pointer:
		return fieldNames(t.Elem())
	case reflect.Struct:
		for field := range t.Fields() {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
				names = append(names, name)
			}
			names = append(names, fieldNames(field.Type)...)
		}
	}
	return names
}

func TestEveryFieldThatAReleaseWouldDropIsLater(t *testing.T) {
	known := strings.Fields(`cluster version fanout local_sync distances regions rtt_ms nodes id region host addr resp http groups closing homes group members
		move stage other displaced policy followers sync_sets moves rate_bytes replace_after_ns paused states transfers newcomers full`)
	known = append(known, fieldNames(reflect.TypeFor[Later]())...)
	for _, name := range fieldNames(reflect.TypeFor[Layout]()) {
		if !slices.Contains(known, name) {
			t.Errorf("an earlier release drops %s", name)
		}
	}
}
