package sim

import "testing"

// Shards that share their nodes share their frames, so they change together.

const parentFailsOneShard = `
	cluster nodes=14 fanout=2 shards=4
	load 20ms
	drop f2 f5 Feed@1 Proof@1
	within 2s f5.parent!=f2 f5.parents=1
	heal f2 f5
	within 15s f5.parent=f2
	within 200ms f5.parents=1
	expect moved=f5
`

func TestANodesShardsLeaveAParentTogetherAndReturnTogether(t *testing.T) {
	tell(t, parentFailsOneShard)
}

// Under this seed, the parent is judged just after it has been asked again.
func TestT3AskingALateParentAgainDoesNotExcuseIt(t *testing.T) {
	replay(t, parentFailsOneShard, 35)
}

func TestShardsHoldOutForTheSameRecruit(t *testing.T) {
	tell(t, `
		cluster nodes=8 shards=4
		load 20ms
		drop a f5 Append@2
		fsync c 28ms exactly      # while it still acknowledges, no write waits for a recruit
		advance 2700ms
		heal a f5
		advance 3s
		expect sets=1 members=a,b,f5 gap<100ms
	`)
}

func TestAShardTakesAnotherRecruitOnlyOnceTheChoiceIsOld(t *testing.T) {
	tell(t, `
		cluster nodes=8 shards=4
		load 20ms
		drop a f5 Append@0
		fsync c 28ms exactly      # two of these and a pause in the load are just within the gap
		during 4s members=a,b,c   # its own invitation of f5 ran out before this
		expect sets=2
		within 1s members=a,b,f4
		expect gap<100ms
	`)
}

func TestShardsGiveUpOnARecruitThatOthersHave(t *testing.T) {
	tell(t, `
		cluster nodes=8 shards=4
		load 20ms
		drop a f5 Append@0
		kill c
		within 5s members=a,b,f4
	`)
}

func TestAMemberThatOneShardHasEvictedIsStillSlowForTheOthers(t *testing.T) {
	tell(t, `
		cluster nodes=8 shards=4
		load 20ms
		drop a f5 Append@0
		fsync c 40ms
		within 3s sets=2          # all but shard 0 have their recruit
		advance 100ms
		heal a f5
		within 500ms sets=1 c.member=no
	`)
}
