package state

import (
	"encoding/binary"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Every change of a collection rewrites its head, so the head's version names all of its contents. The cache
// can therefore keep the answer to a question about a large collection under that version, and no write need look for it.

const maxCachedAnswerBytes = 8 << 10

// answerKey reports false if a snapshot has replaced the shard's history since the view began.
func (v *View) answerKey(key, question []byte) (cacheKey, bool) {
	v.key = shard.AppendElementKey(v.key[:0], key, question)
	space := v.sh.answerSpace()
	return v.store.cacheKey(space, v.key), space <= v.newest
}

func (sh *shardState) answerSpace() cacheSpace { return cacheSpace(sh.published.answers.Load()) }

// Recall returns what Remember was given for the same version of a collection, or nil.
func (v *View) Recall(head *shard.Row, question []byte) []byte {
	if k, ok := v.answerKey(head.Key, question); ok {
		stored, _ := v.store.cache.get(k, v.arena)
		if r := (reader{rest: stored}); shard.Position(r.number()) == head.Version {
			return r.rest
		}
	}
	return nil
}

// Remember caches an answer that rests on nothing but one collection of the view.
func (v *View) Remember(head *shard.Row, question, answer []byte) {
	k, ok := v.answerKey(head.Key, question)
	if !ok || v.err != nil || len(k.key)+len(answer) > maxCachedAnswerBytes {
		return
	}
	cache := v.store.cache
	if !cache.mayHave(k) && cache.full(k) { // As in admitsPage.
		cache.put(k, nil, nil, 0)
		return
	}
	var version [binary.MaxVarintLen64]byte
	cache.put(k, binary.AppendUvarint(version[:0], uint64(head.Version)), answer, spareRowBytes+len(answer)/16)
}

// PeekAnswer is Peek for the answer to a question about a collection, whose head Peek has just found.
// The probe's Key is shard.AppendElementKey of the collection's key and the question. Both probes must then be Still.
func (p *Probe) PeekAnswer(head *Probe) bool {
	p.shardMark, p.Position, p.space = head.shardMark, head.Position, head.sh.answerSpace()
	r := reader{rest: p.stored()}
	p.Version, p.ExpiresAt = shard.Position(r.number()), head.ExpiresAt
	p.Value = r.rest
	return !r.failed && p.Version == head.Version
}
