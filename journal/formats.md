# Versions and formats

**The wire.** A greeting stated one version, and any other was refused, so the first change would have needed the whole
cluster to stop. A hello now offers a range. It is in the JSON, and the number before the JSON stays 1 for ever, so that
any two programs get far enough to say which of them is too old. With only one version, no encoder looks at the result yet.

**A newer folder.** The label was checked first, and the log and the state only when they were opened. By then a node had
mended a lost label, in its own older format, and erased the boots. All three are now read before anything is written.
An older label was never replaced either, so after an upgrade it would have let the old program back in.

**Fixtures.** One could open a node's folder with the storage packages and compare rows. That is quick, but ties the test to
those packages, and leaves out the control store and the saved layout. A fixture is instead a whole cluster of three, started
by the real binary: about 140 KB zipped, and 15 s to run, nearly all of it the waits of `cascade recover`, which any copied
folder needs. So the one thing that it cannot show is that a verified disk stays verified across an upgrade. The expected rows
come from the writer's own notes and travel in the fixture, so a later workload cannot change what an old one must hold.
