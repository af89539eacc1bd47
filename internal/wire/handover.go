package wire

// HandOver asks a former owner of Shard to answer once it has run what its cluster clients have sent it so far. Since
// ranks the requests that wait for each other. Count is 1 if such clients have lately written the shard there. It needs
// the admin token and shard.Level4.
const HandOver Verb = 48

// Depart tells a node that the one named in Tag is stopping. For a few seconds, it then asks that one to HandOver
// the shards for which it stands in. It needs the admin token and shard.Level4.
const Depart Verb = 49
