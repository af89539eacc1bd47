package syncset

import "github.com/cascade-kv/cascade/internal/shard"

// Stop returns what a member records once its run has ended in order, and false for any other copy.
func (s *Set) Stop() (shard.Stop, bool) {
	stop := shard.Stop{Boot: s.host.Self.Boot, Last: s.copy.Last(), Epoch: s.copy.Config().Epoch, Restart: s.host.StoreRestart}
	return stop, s.copy.IsMember() && !s.copy.Frozen() && s.Sure() && s.host.Err == nil
}

// provesWhole reports that this disk holds all that the listed run acknowledged, even if some disks were restored
// from snapshots. The machine has outlived that run and remembers how far it synced, or the run stopped in order,
// or an operator has ruled restores out (S9).
func (s *Set) provesWhole() bool {
	config := s.copy.Config()
	listed, _ := config.Listed(s.host.Self.Node)
	remembered := s.host.Witness.Whole(listed.Boot) && !s.unsureOf(listed.Boot)
	return s.verifiedIn(config) && (s.host.TrustsDisks || remembered || s.stoppedInOrder())
}

// stoppedInOrder reports that this disk is from after the end of the run that the latest config lists. Every commit
// needed that run, so no second disk or witness could show one that is missing here (S9).
func (s *Set) stoppedInOrder() bool {
	config, stop := s.copy.Config(), s.host.Witness.LastStop(s.copy.ID)
	latest := stop.Epoch == config.Epoch && stop.Restart == s.host.StoreRestart
	return latest && config.Has(shard.Member{Node: s.host.Self.Node, Boot: stop.Boot}) && s.copy.Contains(stop.Last)
}
