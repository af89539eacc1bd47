package backup

import (
	"io"
	"strings"
	"testing"
)

func TestALineThatContinuesAnExpiredCollectionBringsNothingBack(t *testing.T) {
	c := oneShard(t)
	lines := []string{
		`{"key":"gone","type":"set","members":[{"name":"a"}],"expires_at_ms":1}`,
		`{"key":"renewed","type":"set","members":[{"name":"a"}],"expires_at_ms":1}`,
		`{"key":"replaced","type":"set","members":[{"name":"a"}],"expires_at_ms":1}`,
		`{"key":"gone","type":"set","continues":true,"members":[{"name":"b"}]}`,
		`{"key":"renewed","type":"set","continues":true,"members":[{"name":"b"}],"expires_at_ms":4398046511104}`,
		`{"key":"replaced","type":"set","members":[{"name":"b"}]}`,
		`{"key":"replaced","type":"set","continues":true,"members":[{"name":"c"}]}`,
	}
	const want = `{"key":"renewed","type":"set","members":[{"name":"b"}],"expires_at_ms":4398046511104}
{"key":"replaced","type":"set","members":[{"name":"b"},{"name":"c"}]}
`
	for cut := range lines { // A round, or a run, can end at any line.
		_, err := c.Import(t.Context(), strings.NewReader(strings.Join(lines[:cut], "\n")), 1)
		must(t, err)
		_, err = c.Import(t.Context(), strings.NewReader(strings.Join(lines, "\n")), Line(cut+1))
		must(t, err)
		var got strings.Builder
		if _, err := c.Export(t.Context(), &got); err != nil || got.String() != want {
			t.Errorf("cut after line %d, it left (%v):\n%s", cut, err, &got)
		}
	}
}

func TestAnExpiredLineLeavesNoType(t *testing.T) {
	const later = `{"key":"k","type":"set","continues":true,"members":[{"name":"a"}]}`
	const want = `{"key":"k","type":"set","members":[{"name":"a"}]}` + "\n"
	c := oneShard(t)
	for _, expired := range []string{`{"key":"k","value":"v","expires_at_ms":1}`, `{"key":"k","type":"hash","members":[{"name":"f","value":"v"}],"expires_at_ms":1}`} {
		text := expired + "\n" + later
		r := roundOf(t, text)
		if _, err := r.merge(nil, false, new(holdback), 2); err != nil || len(r.rows) != 1 || r.rows[0].continues || r.rows[0].ExpiresAt != 0 {
			t.Errorf("one round of\n%s\nleaves %+v: %v", text, r.rows, err)
		}
		_, err := c.Import(t.Context(), strings.NewReader(expired), 1)
		must(t, err)
		_, err = c.Import(t.Context(), strings.NewReader(text), 2)
		must(t, err)
		var got strings.Builder
		if _, err := c.Export(t.Context(), &got); err != nil || got.String() != want {
			t.Errorf("two rounds of\n%s\nleave (%v):\n%s", text, err, &got)
		}
	}
}

func TestAnImportGoesOnFromAnyLineAroundAnExpiredOne(t *testing.T) {
	const text = `{"key":"k","type":"hash","members":[{"name":"a","value":"1"}]}
{"key":"k","type":"hash","continues":true,"members":[{"name":"b","value":"1"}]}
{"key":"k","type":"hash","continues":true,"members":[{"name":"c","value":"1"}],"expires_at_ms":1}
{"key":"k","type":"set","continues":true,"members":[{"name":"d"}]}
`
	const want = `{"key":"k","type":"set","members":[{"name":"d"}]}` + "\n"
	c := oneShard(t)
	for first := Line(1); first <= 4; first++ {
		for _, input := range []io.Reader{strings.NewReader(text), io.MultiReader(strings.NewReader(text))} {
			_, err := c.Import(t.Context(), input, first)
			must(t, err)
			var got strings.Builder
			if _, err := c.Export(t.Context(), &got); err != nil || got.String() != want {
				t.Errorf("a run from line %d leaves (%v):\n%s", first, err, &got)
			}
		}
	}
}
