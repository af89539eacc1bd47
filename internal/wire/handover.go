package wire

// HandOver asks a former owner of Shard to answer once it has run what its cluster clients have sent it so far. Since
// ranks the requests that wait for each other. Count is 1 if such clients have lately written the shard there. It needs
// the admin token and shard.Level4.
const HandOver Verb = 48
