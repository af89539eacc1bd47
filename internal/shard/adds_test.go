package shard

import "testing"

func TestACommandThatOnlyDeletesWholeKeysAddsNoData(t *testing.T) {
	for name, want := range map[string]bool{"del": false, "unlink": false, "getdel": false, "delifeq": false, "set": true, "rename": true} {
		op := Op{Kind: OpCommand, Key: []byte("k"), Value: AppendCommand(nil, RESP2, nil, name, nil)}
		if op.Adds() != want {
			t.Errorf("Adds of %s is not %v", name, want)
		}
	}
}
