# A read of collections in several shards got no reply, or a wrong one

Status: fixed.

**Seen.** `TestCollections` hung on `SINTER a b c d`. No release had the bug.

**Cause.** The Redis port spreads any read of keys in several shards, as for `MGET`. That dropped the query, and the first key's value was then sent as if it were a reply.
An absent key sent nothing, so later replies would have been matched with the wrong commands. The comparison with Valkey keeps to one tag, and could not see it.

**Fix.** A step that has a query is never spread, and gets the usual refusal of keys in different shards.
