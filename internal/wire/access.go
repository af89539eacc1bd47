package wire

// ErrWholeShard refuses a Follow without a Tag. That lists every key, as an export does.
var ErrWholeShard = Refuse(NoPerm, "following a whole shard needs the admin token; name a tag")
