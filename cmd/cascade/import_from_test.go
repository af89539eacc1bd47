package main

import "testing"

func TestASentinelsPasswordNeedsNoArgument(t *testing.T) {
	t.Setenv("CASCADE_SENTINEL_AUTH", "shared")
	source := redisSource{sentinels: []string{"redis://a:26379", "redis://:own@b:26379"}}
	said, err := source.assurance()
	if err != nil || said.Sentinels[0].Password != "shared" || said.Sentinels[1].Password != "own" {
		t.Errorf("got %+v and %v", said.Sentinels, err)
	}
}
