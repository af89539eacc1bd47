package sim

import "testing"

func TestRollingBack(t *testing.T) { runRandom(t, RollingBack) }
