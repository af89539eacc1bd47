package depot

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"
)

func TestASpoolHoldsNothingInTheClear(t *testing.T) {
	s, err := NewSpool()
	must(t, err)
	defer s.Close()
	const word, times = "private", 100
	for range times {
		_, err := io.WriteString(s, word)
		must(t, err)
	}
	must(t, iotest.TestReader(s.Contents(), bytes.Repeat([]byte(word), times)))
	if raw, err := io.ReadAll(io.NewSectionReader(s.file, 0, s.size)); err != nil || bytes.Contains(raw, []byte(word)) {
		t.Errorf("the file holds %.30q: %v", raw, err)
	}
}
