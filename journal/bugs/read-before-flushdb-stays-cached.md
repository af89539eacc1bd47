# A value that was read just before FLUSHDB stayed cached for good

Status: fixed.

The testers of connections and of the record pipelined `SET`, `GET` and `FLUSHDB` on a tracking connection. The `GET` returned the value, and no invalidation ever followed.

Reads may share an entry with the writes around them, unless a later op names the key that was read. The op of `FLUSHDB` names a tag. So the read got the position of the entry that deleted its key, and was tracked only from there on.

The deletion of a tag now ends the shared entry once a key of that tag has been read. Such a pipeline costs one more round trip.

`TestTrackingAndPatterns/a_read_just_before_FLUSHDB_is_invalidated` and the scenario `busy-caches` show it.
