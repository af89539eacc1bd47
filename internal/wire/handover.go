package wire

// HandOver asks a former owner of Shard to answer once it has run what its cluster clients have sent it so far. Since
// is when the asker became the owner. Count is 1 if such clients have lately written the shard there. It needs
// the admin token and shard.Level4.
const HandOver Verb = 48
