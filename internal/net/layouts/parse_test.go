package layouts

import "testing"

func TestUnusableLayoutsAreRefused(t *testing.T) {
	for _, document := range []string{
		`null`, `{"homes":[{"group":1}]}`, `{"homes":[{}],"groups":[{"nodes":["x"]}]}`,
		`{"homes":[{}],"groups":[{"nodes":["x"]}],"nodes":[{"id":"x"}],"distances":{"regions":["a"]}}`,
	} {
		if _, err := Parse([]byte(document)); err == nil {
			t.Errorf("accepted %s", document)
		}
	}
}
