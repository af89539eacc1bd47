# A node's pod had no temporary folder for commands

Status: fixed.

The tester of outside systems read it in the manifest. The manual runs commands in a node's pod, whose root is read-only. A backup to a bucket and an import from a server need `$TMPDIR`.

The pod now has an `emptyDir` at `/tmp`, as a gateway's has.

`TestANodesPodHasATemporaryFolder` checks the manifest. It has not run on Kubernetes.
