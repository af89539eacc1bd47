package backup

import (
	"bytes"
	"os"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

// The fixture is an encrypted archive of format 3, with every kind of key and change. It must stay readable, so never write it again.
func TestAnArchiveOfFormat3Restores(t *testing.T) {
	t.Parallel()
	want, err := os.ReadFile("testdata/format3.jsonl")
	must(t, err)
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 2})
	operator{t: t, dest: "testdata/format3", flags: keyFlags(t)}.says("restored", "restore", cluster)
	var got bytes.Buffer
	_, err = connect(t, cluster, "").Export(t.Context(), &got)
	must(t, err)
	canonical := func(lines []byte) table {
		tab := table{}
		_, err := readLines(bytes.NewReader(lines), 1, func(it item, _ Line) error { tab[string(it.Key)] = cell{value: it.canonical()}; return nil })
		must(t, err)
		return tab
	}
	canonical(got.Bytes()).mustEqual(t, canonical(want))
}
