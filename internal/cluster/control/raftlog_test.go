package control

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// logEnd returns the path of a stopped member's newest log file, and its bytes up to the blank part.
func logEnd(t *testing.T, m Member) (path string, written []byte) {
	paths, err := filepath.Glob(m.data("wal", "*.wal"))
	must(t, err)
	path = paths[len(paths)-1]
	written, err = os.ReadFile(path)
	must(t, err)
	for len(written) > 0 && written[len(written)-1] == 0 {
		written = written[:len(written)-1]
	}
	return path, written
}

func cutLogInHalf(t *testing.T, m Member) {
	path, written := logEnd(t, m)
	must(t, os.Truncate(path, int64(len(written)/2)))
}

func TestALoneMemberRefusesALogThatWasCutShort(t *testing.T) {
	t.Parallel()
	m, _, stop := placed(t, 4)
	stop()
	_, err := m.checkData()
	must(t, err)
	cutLogInHalf(t, m)
	if err := Serve(t.Context(), m); !errors.Is(err, errDamagedDatabase) {
		t.Errorf("got %v", err)
	}
}

// The other two are down when it starts, so nobody else could show what it has lost.
func TestAMemberWhoseLogWasCutShortJoinsAfresh(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	s.stop(0, 1, 2)
	cutLogInHalf(t, s.members[0])
	s.start(0)
	s.awaitLog(0, "the log ends at")
	s.start(1, 2)
	s.awaitWhole()
}

// A repair of the file system can empty one file and shorten another. Nothing then shows how long the log was.
func TestAMemberThatHasLostItsDatabaseTrustsNoLog(t *testing.T) {
	t.Parallel()
	m, _, stop := placed(t, 4)
	stop()
	cutLogInHalf(t, m)
	must(t, os.Truncate(m.database(), 0))
	if _, err := m.checkData(); !errors.Is(err, errDamagedDatabase) {
		t.Errorf("got %v", err)
	}
}
